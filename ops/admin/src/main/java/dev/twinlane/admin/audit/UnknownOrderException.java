package dev.twinlane.admin.audit;

import java.io.IOException;

/** A well-formed ID names no order that the record knows. */
public final class UnknownOrderException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean beyondRecord;

  UnknownOrderException(String orderId, String why) {
    this(orderId, why, false);
  }

  UnknownOrderException(String orderId, String why, boolean beyondRecord) {
    super("no order " + orderId + " is known: " + why);
    this.beyondRecord = beyondRecord;
  }

  /** Whether it names a lane or position that was not read, which a fuller record may have. */
  public boolean isBeyondRecord() {
    return beyondRecord;
  }
}
