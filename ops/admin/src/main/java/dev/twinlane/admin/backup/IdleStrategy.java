package dev.twinlane.admin.backup;

import dev.twinlane.api.Strategy;

/** Does nothing. {@link RetiredBooks} deploys it. */
public final class IdleStrategy implements Strategy {}
