package dev.twinlane.gateway.fix;

/** The versions of FIX that the gateway speaks. Its books know only the words of FIX 4.4. */
public enum FixVersion {
  FIX_4_2("FIX.4.2"),
  FIX_4_4("FIX.4.4"),
  /** With the messages of FIX 5.0 SP2. */
  FIXT_1_1("FIXT.1.1");

  private final String beginString;

  FixVersion(String beginString) {
    this.beginString = beginString;
  }

  public String beginString() {
    return beginString;
  }
}
