package dev.twinlane.gateway;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.ReportStream;
import dev.twinlane.gateway.state.order.Uncancelled;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import java.util.Map;

/**
 * What an operator asks of either site's member of the gateway. Unless it says otherwise, a request
 * gets a {@link Status} or a {@link Refused}. A command is answered once it is committed, and may
 * be repeated.
 */
public sealed interface GatewayControl {
  String SERVICE = "gateway";

  int MOST_KEPT_REPORTS = ReportStream.MOST_KEPT;

  Codec<GatewayControl> CODEC = Codec.of(GatewayControl.class);

  /** Is answered at once, from what this member has applied. */
  @Tag(16)
  record GetStatus() implements GatewayControl {}

  /** Opens a trading day, if it is the next one and the market is closed. */
  @Tag(17)
  record Open(int day) implements GatewayControl {}

  /** Closes the market, if this day is open. */
  @Tag(18)
  record Close(int day) implements GatewayControl {}

  /**
   * Ends an unanswered request on the word of an operator who has asked the venue.
   *
   * @param accepted whether the venue acted on it
   */
  @Tag(19)
  record Settle(String clientOrderId, boolean accepted) implements GatewayControl {}

  /** Lets an order login connect anew, with other sequence numbers where these are not 0. */
  @Tag(22)
  record Restart(String login, long nextOutgoing, long nextIncoming) implements GatewayControl {}

  /** Has an order login's holder fall silent on it, so that the other site must take it over. */
  @Tag(71)
  record Silence(String login) implements GatewayControl {}

  /** Raises the cluster version in the gateway's log, unless it is that high already. */
  @Tag(24)
  record Finalize(int version) implements GatewayControl {}

  /** See {@link dev.twinlane.log.ReplicatedLog#vouch}. It concerns the member that is asked. */
  @Tag(23)
  record Vouch(boolean moved) implements GatewayControl {}

  /**
   * Takes back what workers have handed over of a strategy, or of all. Once a member has answered
   * with its status, it writes none of that.
   *
   * @param cancels which resting orders it cancels too, though no worker may be left to ask
   * @param asOfNs see {@link dev.twinlane.wire.VenueMessage.CancelAll#asOfNs}
   */
  @Tag(25)
  record Recall(String strategy, CancelScope cancels, @Since(2) long asOfNs)
      implements GatewayControl {
    public Recall(String strategy, CancelScope cancels) {
      this(strategy, cancels, 0);
    }
  }

  /**
   * The request had no effect, unless {@code mayRetry}: then ask again, here or at the other site.
   */
  @Tag(21)
  record Refused(String reason, boolean mayRetry) implements GatewayControl {}

  /**
   * The gateway as one member sees it.
   *
   * @param current whether the member is in touch with a leader. If not, the rest may be old
   * @param day the day that opened last, or 0
   * @param openTimeNs when that day opened
   * @param settled whether the market is closed, and no order is queued, unanswered or resting
   * @param ticks how many ticks are published, over all days
   * @param keptReports how many reports some lane has yet to log. At {@link #MOST_KEPT_REPORTS} no
   *     new order goes out
   * @param venues their names, by number
   * @param overdue the oldest requests that the venue should have answered by now
   * @param held the strategies that can send nothing until the venue answers, or a login is back
   * @param calendarEndsNs when the first calendar runs out, or 0 if there is none
   * @param version the cluster version of its log
   * @param uncancelled what rests though the gateway is to cancel it
   * @param covers by venue, or empty below version 5
   */
  @Tag(20)
  record Status(
      MemberStatus member,
      boolean current,
      long timeNs,
      int day,
      boolean open,
      long openTimeNs,
      boolean settled,
      long ticks,
      long nextFeedSequence,
      long nextReportSequence,
      long restingOrders,
      int keptReports,
      List<String> venues,
      List<LoginStatus> logins,
      List<Overdue> overdue,
      List<GatewayState.Held> held,
      long calendarEndsNs,
      int version,
      @Since(2) List<Uncancelled> uncancelled,
      @Since(8) List<Cover> covers)
      implements GatewayControl {}

  /**
   * What decides the cost of a silent site at one venue.
   *
   * @param difference how a drop copy at this member has lately differed from the books, or empty
   */
  record Cover(boolean evicts, boolean crossCancel, int heartbeatSeconds, String difference) {}

  /** How far a login is. */
  enum LoginStage {
    /** A data login that is not in use, or an order login outside the calendar's hours. */
    IDLE,
    CONNECTING,
    OPEN,
    /** It waits for an operator. */
    STOPPED,
    /** It is logged on, but the venue has not answered for half a second. */
    SILENT
  }

  /**
   * One login.
   *
   * @param holder the site that has its socket, or empty
   * @param problem why it stopped or last lost its connection, or empty
   * @param failsHere whether this member has tried in vain since it was last open
   * @param readUpToNs the time up to which all reports of an order login are in the gateway's log,
   *     or 0 below {@link #READ_SINCE}
   */
  record LoginStatus(
      int venue,
      String name,
      boolean forData,
      LoginStage stage,
      String holder,
      String problem,
      long nextOutgoing,
      long nextIncoming,
      int unanswered,
      boolean hasOrders,
      boolean failsHere,
      @Since(8) boolean forCopies,
      @Since(9) long readUpToNs) {
    public static final int READ_SINCE = 6;

    /** Makes one that says nothing of how far it is read. */
    public LoginStatus(
        int venue,
        String name,
        boolean forData,
        LoginStage stage,
        String holder,
        String problem,
        long nextOutgoing,
        long nextIncoming,
        int unanswered,
        boolean hasOrders,
        boolean failsHere,
        boolean forCopies) {
      this(
          venue,
          name,
          forData,
          stage,
          holder,
          problem,
          nextOutgoing,
          nextIncoming,
          unanswered,
          hasOrders,
          failsHere,
          forCopies,
          0);
    }

    public boolean forOrders() {
      return !forData && !forCopies;
    }
  }

  /** A request whose fate is unknown. */
  record Overdue(String clientOrderId, int strategy, String login, long sentNs) {}

  /** Asks for the changes after a revision. {@link Symbols} answers at once. */
  @Tag(30)
  record GetSymbols(long after) implements GatewayControl {}

  /**
   * Lists or changes a symbol and some {@code others}, or none. See {@link SymbolTable#refusal}.
   */
  @Tag(31)
  record Relist(int symbol, Instrument instrument, @Since(9) Map<Integer, Instrument> others)
      implements GatewayControl {
    public static final int OTHERS_SINCE = 6;

    public Relist(int symbol, Instrument instrument) {
      this(symbol, instrument, Map.of());
    }
  }

  @Tag(32)
  record Symbols(SymbolTable.News news) implements GatewayControl {}
}
