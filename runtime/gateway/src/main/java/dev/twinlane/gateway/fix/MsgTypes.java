package dev.twinlane.gateway.fix;

/** The values of MsgType. */
public final class MsgTypes {
  public static final String HEARTBEAT = "0";
  public static final String TEST_REQUEST = "1";
  public static final String RESEND_REQUEST = "2";
  public static final String REJECT = "3";
  public static final String SEQUENCE_RESET = "4";
  public static final String LOGOUT = "5";
  public static final String EXECUTION_REPORT = "8";
  public static final String ORDER_CANCEL_REJECT = "9";
  public static final String LOGON = "A";
  public static final String NEW_ORDER = "D";
  public static final String CANCEL = "F";
  public static final String REPLACE = "G";
  public static final String ORDER_STATUS_REQUEST = "H";
  public static final String BUSINESS_REJECT = "j";

  private MsgTypes() {}

  /** Begins a message of one of these types. */
  public static FixWriter begin(String type) {
    return new FixWriter(type.charAt(0));
  }
}
