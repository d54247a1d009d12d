package dev.twinlane.gateway.state;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.former.EarlyWriteLicence;
import dev.twinlane.gateway.former.EarlyWrites;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillSearch;
import dev.twinlane.gateway.state.login.Heartbeat;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One entry of the gateway's log. It is a wish, which the state checks when it is applied, so the
 * leader needs no knowledge of what is uncommitted. A {@code connection} is a number that its
 * holder drew. An input that names any but a login's present connection is void.
 */
public sealed interface Input {
  Codec<Input> CODEC =
      Codec.of(Input.class)
          .with(Submit.class, new InputLayouts.OfSubmit())
          .with(Received.class, new InputLayouts.OfReceived());

  /** Begins a site's tenure and ends its last one, unless the site has left that generation. */
  @Tag(1)
  record Join(long generation, Versions versions, List<Venue> venues) implements Input {
    /** {@code version} is that of the log, or 0 if nobody has joined it yet. */
    public static Join of(long generation, int version, List<FixSettings> settings) {
      boolean isAtLeast5 = version == 0 || version >= 5;
      return new Join(
          generation,
          Versions.OWN,
          settings.stream()
              .map(
                  one ->
                      new Venue(
                          one.name(),
                          one.logins(),
                          one.session().rate(),
                          isAtLeast5 && one.dataLogins().isEmpty(),
                          isAtLeast5 && one.session().failover().crossCancel(),
                          isAtLeast5 ? one.dropCopyLogins() : List.of(),
                          isAtLeast5 && one.session().failover().evicts()))
              .toList());
    }

    /**
     * What the site's settings say of a venue.
     *
     * @param logins those for orders
     * @param rate see {@link SessionRules#rate}
     */
    public record Venue(
        String name,
        List<String> logins,
        int rate,
        @Since(8) boolean borrowsPrices,
        @Since(8) boolean crossCancel,
        @Since(8) List<String> dropCopyLogins,
        @Since(8) boolean evicts) {
      public Venue(String name, List<String> logins, int rate) {
        this(name, logins, rate, false, false, List.of(), false);
      }
    }
  }

  /** Raises the log's version. A member of a release that does not know it stops here. */
  @Tag(5)
  record Finalize(int version, String release) implements Input {}

  /** Ends the other site's tenure, which frees its logins. */
  @Tag(2)
  record Evict(long generation) implements Input {}

  /** Frees an open order login, whose holder leaves its socket open and silent, as a test. */
  @Tag(72)
  record Silence(String login) implements Input {}

  /** Frees one login of the other site, which keeps its tenure, unless that site is heard again. */
  @Tag(71)
  record Seize(long connection) implements Input {
    public static final int SINCE = 5;
  }

  /**
   * Shows that a site lives, and moves time on. Every lane has logged the reports below a number.
   *
   * @param nextDueNs by when its next pulse should be logged
   */
  @Tag(3)
  record Pulse(long reportsLogged, long nextDueNs) implements Input {}

  /**
   * What a site's clock reads, for the other site's. See {@link GatewayClock#onReading}.
   *
   * @param ownNs its {@linkplain GatewayClock#ownNs own time}, or 0
   */
  @Tag(4)
  record Reading(long timeNs, boolean isSet, @Since(2) long ownNs) implements Input {
    public Reading(long timeNs, boolean isSet) {
      this(timeNs, isSet, 0);
    }
  }

  /**
   * See {@link VenueMessage.Fence}.
   *
   * @param profiles by venue, the numbers that its orders may name, as bits
   */
  @Tag(10)
  record Fence(int lane, int strategy, long epoch, int series, String name, List<Long> profiles)
      implements Input {}

  /** An intent, as {@link OrderBytes} writes it. */
  @Tag(11)
  record Submit(long epoch, byte[] order) implements Input {}

  /** An intent in the outbox of an emitter whose fence follows. */
  @Tag(18)
  record Declare(long epoch, byte[] order) implements Input {}

  /**
   * Gives back a strategy's queue, and perhaps cancels its resting orders.
   *
   * @param asOfNs see {@link VenueMessage.CancelAll#asOfNs}
   */
  @Tag(12)
  record Halt(int strategy, CancelScope cancels, @Since(2) long asOfNs) implements Input {
    public Halt(int strategy, CancelScope cancels) {
      this(strategy, cancels, 0);
    }

    public long untilNs(long timeNs) {
      return new VenueMessage.CancelAll(strategy, cancels, asOfNs).untilNs(timeNs);
    }
  }

  /** A member of release 0.4 has found on its disk a fill that a bust is waiting for. */
  @Tag(19)
  record Found(BookedFill fill) implements Input {}

  /** What a member's disk holds of the fills that are sought. From version 4 it replaces Found. */
  @Tag(50)
  record Searched(List<FillSearch.Result> results) implements Input {}

  /**
   * Cancels what rests of a venue's session that ended at a time, while the market stays open.
   *
   * @param nightUntilNs orders that were decided from the close until then end too; or 0
   * @param shutUntilNs until when no order may come to rest there; or 0
   */
  @Tag(51)
  record CloseVenue(
      int venue,
      long closedNs,
      boolean auctionToo,
      @Since(2) long nightUntilNs,
      @Since(2) long shutUntilNs)
      implements Input {}

  /**
   * Lets orders for a venue's opening auction rest there, although the market is closed.
   *
   * @param closedNs the venue's last close. An order that was decided earlier is for another day
   */
  @Tag(122)
  record AwaitOpen(int venue, long closedNs, long opensNs) implements Input {
    public static final int SINCE = 5;
  }

  /**
   * Claims a free order login, which leaves a hole and numbers the Logon.
   *
   * @param resetNs when the venue last started its numbers anew, or 0
   * @param resetFlag see {@link SessionRules#resetFlag}
   */
  @Tag(20)
  record Connect(
      String login,
      long connection,
      long resetNs,
      boolean resetFlag,
      @Since(8) boolean forgetsSessionMessages)
      implements Input {
    public Connect(String login, long connection, long resetNs, boolean resetFlag) {
      this(login, connection, resetNs, resetFlag, false);
    }
  }

  /** Claims a venue's market data, if nobody holds it. */
  @Tag(21)
  record ConnectData(int venue, String login, long connection) implements Input {}

  /** What a holder says of a connection that it has claimed. */
  sealed interface OnConnection extends Input {
    long connection();
  }

  /** News that shows what the venue's clock read. */
  interface Timed {
    long sentNs();
  }

  /** The venue has named the first number that it has not consumed. */
  @Tag(22)
  record Cut(long connection, long firstUnconsumed) implements OnConnection {}

  /** Asks for a number for a message of the session. */
  @Tag(23)
  record Say(long connection, Outgoing.Word word, String argument) implements OnConnection {}

  /**
   * The venue's messages from {@code number} up to but excluding {@code next}. All but the first
   * are skipped on the venue's word.
   *
   * @param sentNs the venue has sent nothing later that is older than this; or 0
   */
  @Tag(24)
  record Received(
      long connection, long number, long next, long sentNs, Optional<Execution> execution)
      implements OnConnection, Timed {}

  /** The venue has echoed, and all that it sent before that is logged. */
  @Tag(25)
  record Opened(long connection, @Since(9) Heartbeat heartbeat) implements OnConnection {
    public Opened(long connection) {
      this(connection, Heartbeat.UNKNOWN);
    }
  }

  /**
   * A strategy's requests from a number on are not written, and Heartbeats take their numbers.
   *
   * @param refusal why the holder cannot word the first, or empty if that is too old or recalled
   */
  @Tag(26)
  record Withdraw(long connection, int strategy, long number, @Since(2) String refusal)
      implements OnConnection {
    public Withdraw(long connection, int strategy, long number) {
      this(connection, strategy, number, "");
    }
  }

  /** Frees the login, or with {@code stop} leaves it to an operator. */
  @Tag(27)
  record Disconnect(long connection, String problem, boolean stop) implements OnConnection {}

  /** One run of {@link Ticks}, which gets its numbers when it is applied. */
  @Tag(28)
  record Ticked(long connection, byte[] run) implements OnConnection {}

  /** All that the venue sent on a data connection up to a time of its clock is logged. */
  @Tag(29)
  record Heard(long connection, long sentNs) implements OnConnection, Timed {}

  /** A data connection has begun to leave out ticks. */
  @Tag(30)
  record TicksMissed(long connection) implements OnConnection {}

  /**
   * The venue asks an open login for messages again.
   *
   * @param through the last of them, or 0 for all
   * @param allRead whether all that the venue sent before is logged
   */
  @Tag(31)
  record Resend(long connection, long from, long through, boolean allRead)
      implements OnConnection {}

  /** The venue has answered a TestRequest. */
  @Tag(32)
  record Echoed(long connection) implements OnConnection {}

  /** The venue has refused a message because too many came. */
  @Tag(33)
  record Throttled(long connection) implements OnConnection {}

  /** An intent that a holder of release 0.4 has written {@linkplain EarlyWrites early}. */
  @Tag(38)
  record Wrote(long connection, long number, String id, long epoch, byte[] order)
      implements OnConnection {}

  /**
   * Asks for a {@link EarlyWriteLicence}, or moves it on: no further early write has a lower
   * number, or an epoch that was fenced up to the position.
   */
  @Tag(39)
  record Mark(long connection, long number, long position) implements OnConnection {}

  /** Opens the market. */
  @Tag(40)
  record OpenDay(int day) implements Input {}

  /**
   * Closes the market, and cancels what rests. At the venue's own close, its auction is awaited.
   *
   * @param goingOn the sessions whose orders and intents last into the next day
   */
  @Tag(41)
  record CloseDay(int day, boolean byCalendar, @Since(2) List<Session> goingOn) implements Input {
    public CloseDay(int day, boolean byCalendar) {
      this(day, byCalendar, List.of());
    }

    /** A venue's time since its last close. */
    public record Session(int venue, long closedNs) {}
  }

  /** An operator's word on a request that the venue has not answered. */
  @Tag(42)
  record Settle(String clientOrderId, boolean accepted) implements Input {}

  /** Lets a login connect anew, with other numbers where these are not 0. */
  @Tag(43)
  record Restart(String login, long nextOutgoing, long nextIncoming) implements Input {}

  /**
   * Revokes a strategy, or all, and has the holders withdraw what has a number.
   *
   * @param asOfNs see {@link Halt}
   */
  @Tag(44)
  record Recall(String strategy, CancelScope cancels, @Since(2) long asOfNs) implements Input {
    public Recall(String strategy, CancelScope cancels) {
      this(strategy, cancels, 0);
    }
  }

  /**
   * Lists or changes a symbol and some {@code others}, or none. See {@link SymbolTable#refusal}.
   */
  @Tag(46)
  record Relist(int symbol, Instrument instrument, @Since(9) Map<Integer, Instrument> others)
      implements Input {
    public SymbolTable changes() {
      return new SymbolTable(others).plus(symbol, instrument);
    }
  }
}
