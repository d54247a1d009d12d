package dev.twinlane.fakes.fix;

/** What a venue may do now and then within FIX 4.4, though most do not. */
public enum Quirk {
  /** Takes a replace that raises an order which has filled meanwhile. */
  REOPENS_FILLED_ORDERS,
  /** Answers with ExecType 4 a replace to which fills have left nothing to rest. */
  CANCELS_EMPTY_REPLACES,
  REFUSES_CANCELS,
  /** Refuses a request for a rate that it has not announced. */
  THROTTLES,
  /** Leaves a request pending for up to seconds, and refuses that order's others meanwhile. */
  KEEPS_PENDING,
  /** Fills a new order without accepting it first. */
  FILLS_UNANSWERED,
  /** Cancels, expires or rejects an order that it has accepted. */
  ENDS_ORDERS,
  /** Lowers what rests of an order. */
  RESTATES,
  /** Busts or corrects a fill or a correction of any age, and may let its shares rest again. */
  BUSTS,
  /** Books a fill of an ended order anew, and then busts the first. */
  REBOOKS,
  /** Sends an ended order's reports again, with PossResend. */
  REPEATS_REPORTS,
  /** Gives each fill to every order login. */
  COPIES_FILLS,
  /** Starts its ExecIDs and OrderIDs anew each day. */
  RESTARTS_IDS,
  /** Stamps a report up to 0.9 s ahead or behind. */
  STRAYS_IN_TIME,
  /** Sends a TestRequest straight behind its Logon. */
  TESTS_AT_LOGON,
  CANCELS_ON_DISCONNECT
}
