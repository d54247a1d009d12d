package dev.twinlane.admin.audit;

import java.io.IOException;

/** A well-formed ID names no order that the record knows. */
public final class UnknownOrderException extends IOException {
  private static final long serialVersionUID = 1;

  UnknownOrderException(String orderId, String why) {
    super("no order " + orderId + " is known: " + why);
  }
}
