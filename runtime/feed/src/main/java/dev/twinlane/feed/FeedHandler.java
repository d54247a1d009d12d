package dev.twinlane.feed;

import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Topology;
import org.agrona.BitUtil;

/**
 * One site's feed handler. Datagrams pass from the {@link Lines} through the {@link MoldReceiver}
 * and the {@link TickNumberer} onto the {@link Tape}, from which the {@link TickServer} serves the
 * lanes. It stores nothing: after a restart it replays the session, or takes the books of its
 * {@link Twin}, or else one of the {@link Snapshots}.
 */
public final class FeedHandler implements Agent {
  static final int KEPT_MESSAGES = 1 << 19;

  /** A node's heap has room for so many orders, and for a copy from the other site. */
  public static final int MOST_ORDERS = 8_000_000;

  /** A busy handler leaves the lead to the other site if that is so much further. */
  private static final long MOST_BUSY_NS = 100_000_000;

  private static final long CLOSE_NUMBER = 1L << 47;

  private final Environment environment;
  private final String name;
  private final long mostBehindNs;
  private final int mostOrders;
  private final TickNumberer numberer;
  private final MoldReceiver receiver;
  private final Lines lines;
  private final Twin twin;
  private final TwinService twinService;
  private final Lag lag;
  private final Snapshots snapshots;
  private final Repairs repairs;
  private final VenueDays days;
  private final FeedClock clock;
  private final TickServer server;
  private final QuietRepeats quietRepeats;

  /** A handler keeps so many messages, and at least twice as many ticks. */
  record Sizes(int keptMessages, int mostOrders) {}

  /** Makes the handler of feed 0. */
  public FeedHandler(Environment environment, Topology topology, Site site, FeedSettings settings) {
    this(environment, topology, site, 0, settings, "");
  }

  /**
   * The settings list a named feed's symbols in the order of the cluster's numbers for them.
   *
   * @param password that of the site's login to GLIMPSE, or empty
   */
  public FeedHandler(
      Environment environment,
      Topology topology,
      Site site,
      int feed,
      FeedSettings settings,
      String password) {
    this(
        environment,
        topology,
        site,
        feed,
        settings,
        password,
        new Sizes(KEPT_MESSAGES, MOST_ORDERS));
  }

  FeedHandler(
      Environment environment,
      Topology topology,
      Site site,
      int feed,
      FeedSettings settings,
      String password,
      Sizes sizes) {
    int kept = sizes.keptMessages;
    mostOrders = sizes.mostOrders;
    this.environment = environment;
    name = feed == 0 ? "" : topology.feed(feed).name();
    mostBehindNs = topology.settings().failureTimeoutNs() / 2;
    int ticks =
        2
            * Math.max(
                kept, Books.mostTicksAtOnce(settings.symbols().size(), settings.depth().size()));
    Tape tape = new Tape(BitUtil.findNextPositivePowerOfTwo(ticks), settings.symbols().size());
    days = new VenueDays(environment, topology.venueEndpoint(site));
    numberer = new TickNumberer(environment, settings, tape, days);
    receiver = new MoldReceiver(kept, numberer);
    clock = new FeedClock(days);
    lines = new Lines(environment, settings.at(site), receiver, numberer, clock);
    lag = new Lag(receiver);
    twin =
        new Twin(
            environment,
            topology.feedEndpoint(site.other(), feed),
            settings.fingerprint(),
            lines,
            receiver,
            numberer,
            lag);
    twinService = new TwinService(settings.fingerprint(), receiver, numberer);
    Parts parts = new Parts(lines, receiver, numberer, twin, lag);
    snapshots =
        new Snapshots(environment, settings.at(site).glimpse(), password, mostOrders, parts);
    repairs = new Repairs(environment, parts, snapshots);
    Outlet outlet =
        feed == 0 ? Outlet.OF_THE_VENUE : Outlet.of(topology.feed(feed), settings.fingerprint());
    server =
        new TickServer(topology.settings(), settings.symbols().size(), tape, days, clock, outlet);
    quietRepeats = new QuietRepeats(numberer, server, settings.symbols().size());
    environment.network().listen(StreamMessage.FEED, Names::isLogNode, server);
    environment.network().listen(TwinMessage.SERVICE, Names::isLogNode, twinService);
    environment
        .network()
        .listen(
            FeedControl.SERVICE,
            Names::mayOperate,
            (link, buffer, offset, length) -> FeedControl.CODEC.send(link, status()));
  }

  /** Returns the feed's sequence number for a day's close. */
  public static long closeSequence(int day) {
    return Sequences.first(day) + CLOSE_NUMBER;
  }

  /** Returns whether a tick's number is a handler's. A venue counts its own from each open. */
  public static boolean hasNumbered(long sequence) {
    return Sequences.number(sequence) > TickServer.AT_OPEN / 2;
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = snapshots.poll(nowNs);
    receiver.hold(snapshots.isLoading() || twin.isLoading(nowNs));
    receiver.endRound();
    lag.look(nowNs);
    dueNs = Math.min(dueNs, Math.min(lines.poll(nowNs), repairs.poll(nowNs)));
    if (numberer.orders() > mostOrders) {
      environment.alarm(
          "the feed has over %d resting orders, so the books start empty".formatted(mostOrders));
      numberer.onLoss(receiver.next());
    }
    boolean alive = lines.areAlive(nowNs) && numberer.isInStep();
    boolean complete = alive && receiver.missing() == 0;
    if (complete && receiver.hasEnded()) {
      clock.onEnded();
    }
    clock.update(complete, isInSession(), numberer.timeNs());
    server.update(
        alive,
        alive && !isBehind(nowNs) && !twin.hasJustGivenBooks(nowNs),
        numberer.hasWholeBooks());
    long stranded = server.strandedAt();
    if (stranded != 0 && complete) {
      environment.note("a lane is past this handler's numbers, so they leap");
      numberer.leapPast(stranded, 0);
    }
    dueNs = Math.min(dueNs, Math.min(server.poll(nowNs), days.poll(nowNs)));
    dueNs =
        Math.min(
            dueNs, quietRepeats.poll(complete && days.isOpen() && !receiver.hasEnded(), nowNs));
    return Math.min(dueNs, Math.min(twin.poll(nowNs), twinService.poll(nowNs)));
  }

  public FeedControl.Status status() {
    return new FeedControl.Status(
        FeedControl.printable(receiver.session()),
        days.isOpen(),
        server.isServing(),
        receiver.next(),
        receiver.missing(),
        isBehind(environment.nowNs()),
        numberer.hasWholeBooks(),
        repairs.requests(),
        repairs.lost() + snapshots.skipped(),
        numberer.malformed(),
        lines.strayPackets(),
        numberer.timeErrorNs(),
        lines.status(environment.nowNs()),
        name);
  }

  /** The open restates all quotes, and otherwise only a new session's first message does. */
  private boolean isInSession() {
    StreamMessage.Hours today = days.today();
    boolean oldQuotesStand =
        numberer.owesLeap() && today != null && numberer.timeNs() >= today.openNs();
    return !receiver.hasEnded() && !oldQuotesStand;
  }

  /** A burst puts both sites behind, and then each must go on serving what it has applied. */
  private boolean isBehind(long nowNs) {
    boolean onlyBusy =
        receiver.hasBacklog()
            && receiver.hasMost()
            && !receiver.isHeld()
            && twin.leadNs(nowNs) < MOST_BUSY_NS;
    return lag.behindNs(nowNs) >= mostBehindNs && !onlyBusy;
  }
}
