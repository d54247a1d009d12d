package dev.twinlane.evidence.check;

/** The promises that the checker judges. */
public enum Promise {
  P1("Every saved intent reaches the exchange, or is cancelled and reported."),
  P2("The exchange takes each intent at most once, and only under the current epoch."),
  P3("Each strategy's orders reach the exchange in log order."),
  P4("Replicas at the same log position have the same state."),
  P5("A side that is cut off stops within 3 s, and no strategy trades from both sites."),
  P6("A node that returns with an old, empty or damaged disk catches up."),
  P7("A decision that is too old is cancelled, not sent."),
  P8("Each strategy's positions equal the exchange's."),
  P9("One sick part costs no orders, and the status tells of a strategy that cannot trade."),
  /** Judged only in a run that has a halt. */
  HALT("A halt stops orders, and nothing that it held back is sent later.");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public Verdict verdict(boolean held, String reason) {
    return new Verdict(name(), title, held, reason.replaceAll("\\p{Cntrl}", " ") + ".");
  }
}
