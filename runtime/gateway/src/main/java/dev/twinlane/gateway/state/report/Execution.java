package dev.twinlane.gateway.state.report;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.ReportStream;
import dev.twinlane.io.Since;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;

/**
 * What a message of the venue says about an order, in no dialect.
 *
 * @param originalId the ID that a change refers to, or empty
 * @param refusedNumber for {@link Kind#MESSAGE_REJECTED}, the number of our message, or 0 if the
 *     venue gave only its ID
 * @param resent whether the venue says that it may have sent this before, under another number
 * @param symbol its order's, or else the one that it names, or -1 if that or the side is unknown
 * @param lastPrice a fill's price, or the order's new limit, or 0
 * @param filledQuantity all that has filled of the order, with this
 * @param leavesQuantity or {@link #UNSTATED}
 * @param facts {@link Facts#NONE} before cluster version {@link #CHECKED_FROM}
 */
public record Execution(
    Kind kind,
    String clientOrderId,
    String originalId,
    long refusedNumber,
    long timeNs,
    boolean resent,
    int symbol,
    Side side,
    long lastQuantity,
    long lastPrice,
    long filledQuantity,
    long leavesQuantity,
    Reason reason,
    Report.Details details,
    @Since(2) Facts facts) {
  public static final long UNSTATED = -1;

  /** A report that says nothing. */
  public static final Execution NOTHING =
      bare(Kind.INCONCLUSIVE, "", "", 0, Report.Details.NONE, Facts.NONE);

  /** The cluster version from which every report is checked against the books. */
  public static final int CHECKED_FROM = 4;

  /**
   * What the books are checked against.
   *
   * @param ticker as the venue wrote it, or empty
   * @param bearers each symbol that has or had that ticker
   * @param sided whether it gives a side
   * @param leg whether it is about one leg of a spread
   * @param replaced whether it says that the order has new terms
   * @param duplicate whether it refuses a request as one that the venue has had before
   * @param timed whether it gives the time of its event, and not just its own
   * @param repriced whether it accepts a request at another price than was written
   * @param uncompared whether it accepts a request whose wording its connection does not know
   * @param anew whether the settings say that the venue counts from 0 after a replace
   */
  public record Facts(
      Status status,
      String ticker,
      List<Bearer> bearers,
      boolean sided,
      boolean leg,
      boolean replaced,
      boolean duplicate,
      boolean timed,
      boolean repriced,
      boolean uncompared,
      boolean anew,
      @Since(8) Clues clues) {
    public static final Facts NONE = bare("", false);
    public static final Facts OF_A_LEG = bare("", true);

    private static Facts bare(String ticker, boolean leg) {
      return new Facts(
          Status.UNSTATED,
          ticker,
          List.of(),
          false,
          leg,
          false,
          false,
          false,
          false,
          false,
          false,
          Clues.NONE);
    }

    private Facts with(Status other) {
      return new Facts(
          other,
          ticker,
          bearers,
          sided,
          leg,
          replaced,
          duplicate,
          timed,
          repriced,
          uncompared,
          anew,
          clues);
    }
  }

  /** A symbol, and the message's price as that symbol stores it, or 0. */
  public record Bearer(int symbol, long price) {}

  /** Where the venue has the order after the event. The log stores these by position. */
  public enum Status {
    UNSTATED,
    RESTING,
    /** A request for it is not decided. */
    PENDING,
    FILLED,
    /** Cancelled or expired. At cluster version 4 it also stands for the last two. */
    ENDED,
    /** Rejected, or unknown to the venue. */
    REJECTED,
    /** {@link Endings} reads this and the next as ended or as resting. */
    DONE_FOR_DAY,
    CALCULATED
  }

  /** Returns only that a leg of an order has been reported. */
  public static Execution unreadLeg(String id, String originalId, long timeNs) {
    return bare(Kind.INCONCLUSIVE, id, originalId, timeNs, Report.Details.NONE, Facts.OF_A_LEG);
  }

  /** Returns a copied trade of which only the names can be read. Its reason says why. */
  public static Execution unreadTrade(
      String id, String originalId, long timeNs, String ticker, Report.Details details) {
    return bare(Kind.FILL, id, originalId, timeNs, details, Facts.bare(ticker, false));
  }

  private static Execution bare(
      Kind kind, String id, String originalId, long timeNs, Report.Details details, Facts facts) {
    return new Execution(
        kind,
        id,
        originalId,
        0,
        timeNs,
        false,
        -1,
        Side.BUY,
        0,
        0,
        0,
        UNSTATED,
        Reason.NONE,
        details,
        facts);
  }

  /** See {@link #unreadTrade}. Any other fill has a quantity. */
  public boolean isUnreadTrade() {
    return kind == Kind.FILL && lastQuantity == 0;
  }

  /** Returns what a correction puts in the place of its fill, or 0 for a bust. */
  long correctedQuantity() {
    return kind == Kind.CORRECTED ? lastQuantity : 0;
  }

  /** Returns {@link #lastPrice} in the scale of an order's own symbol. */
  public long priceFor(Order order) {
    for (int i = 0; i < facts.bearers.size(); i++) {
      Bearer bearer = facts.bearers.get(i);
      if (bearer.symbol == order.symbol) {
        return bearer.price;
      }
    }
    return lastPrice;
  }

  public boolean namesSymbolOf(Order order) {
    for (int i = 0; i < facts.bearers.size(); i++) {
      if (facts.bearers.get(i).symbol == order.symbol) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it names neither the other side nor another listed symbol. */
  public boolean fits(Order order) {
    return (!facts.sided || side == order.side)
        && (facts.bearers.isEmpty() || namesSymbolOf(order));
  }

  /** A venue may go on stating what was left of an order that has ended. */
  long resting() {
    return facts.status == Status.ENDED ? 0 : leavesQuantity;
  }

  boolean showsItResting() {
    return switch (kind) {
      case ACCEPTED, FILL, RESTATED, FOUND_RESTING -> resting() != 0;
      default -> false;
    };
  }

  /** Returns whether, as the answer to a question, it shows an order that can still fill. */
  boolean answersThatItLives() {
    return resting() != 0
        && switch (kind) {
          case FOUND_RESTING -> true;
          case PENDING, INCONCLUSIVE ->
              facts.status == Status.RESTING || facts.status == Status.PENDING;
          default -> false;
        };
  }

  /** Returns whether its time may be that of an event which an earlier message told of. */
  public boolean looksBack() {
    return switch (kind) {
      case BUSTED, CORRECTED, FOUND_RESTING, FOUND_CANCELLED, INCONCLUSIVE -> true;
      default -> resent;
    };
  }

  public boolean isTrade() {
    return kind == Kind.FILL || takesAFillBack();
  }

  boolean takesAFillBack() {
    return kind == Kind.BUSTED || kind == Kind.CORRECTED;
  }

  /** Returns it for a message whose number the log does not know exactly. */
  public Execution withoutNumber() {
    return with(kind, 0, leavesQuantity, facts);
  }

  /** Returns it as it would have said another thing of its order. */
  Execution as(Kind other, Status status, long leaves) {
    return with(other, refusedNumber, leaves, facts.with(status));
  }

  private Execution with(Kind newKind, long number, long leaves, Facts newFacts) {
    return new Execution(
        newKind,
        clientOrderId,
        originalId,
        number,
        timeNs,
        resent,
        symbol,
        side,
        lastQuantity,
        lastPrice,
        filledQuantity,
        leaves,
        reason,
        details,
        newFacts);
  }

  public ReportStream.Occasion occasion() {
    return new ReportStream.Occasion(timeNs, reason, details);
  }

  /** What happened. The log stores these by position, so new ones go last. */
  public enum Kind {
    /** A new order or a replace has taken effect. */
    ACCEPTED,
    /** The request has arrived, and is not decided. */
    PENDING,
    REJECTED,
    /** A cancel or a replace is refused, and the order stays as it was. */
    CHANGE_REJECTED,
    /** A whole message is refused. */
    MESSAGE_REJECTED,
    FILL,
    /** The order rests no more, whether or not that was asked for. */
    CANCELLED,
    /** In answer to a question: the order rests. */
    FOUND_RESTING,
    /** In answer to a question: the order was cancelled. */
    FOUND_CANCELLED,
    /** In answer to a question, something that proves nothing. */
    INCONCLUSIVE,
    /** A fill is taken back. */
    BUSTED,
    /** A fill gets another quantity or price. */
    CORRECTED,
    /** The venue has changed the order unasked. */
    RESTATED,
    /** Something that no report can express. */
    OTHER,
    /** A cancel or a replace is refused, since the venue has no such order, or has ended it. */
    NOTHING_TO_CHANGE
  }
}
