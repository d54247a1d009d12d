package dev.twinlane.fixvenue;

/** A ClOrdID, which means something only within its login. */
record ClientId(String login, String id) {}
