package dev.twinlane.fixvenue;

/** The values of MsgType that the venue knows. */
final class Type {
  static final char HEARTBEAT = '0';
  static final char TEST_REQUEST = '1';
  static final char RESEND_REQUEST = '2';
  static final char REJECT = '3';
  static final char SEQUENCE_RESET = '4';
  static final char LOGOUT = '5';
  static final char EXECUTION_REPORT = '8';
  static final char CANCEL_REJECT = '9';
  static final char LOGON = 'A';
  static final char NEW_ORDER = 'D';
  static final char CANCEL = 'F';
  static final char REPLACE = 'G';
  static final char STATUS_REQUEST = 'H';
  static final char DATA_REQUEST = 'V';
  static final char SNAPSHOT = 'W';
  static final char REFRESH = 'X';
  static final char DATA_REJECT = 'Y';
  static final char BUSINESS_REJECT = 'j';

  /** Stands for every type of several letters. */
  static final char OTHER = '?';

  private Type() {}
}
