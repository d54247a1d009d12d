package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import dev.twinlane.exchange.ExchangeControl.Status;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** An exchange in a fake world, with the clients that tests need. */
final class Rig implements Observer {
  static final long MS = World.MILLISECOND_NS;
  static final long SECOND = World.SECOND_NS;
  static final int CLUSTER = 77;
  static final String JOURNAL = "exchange.journal";
  static final String MIRROR = "exchange.mirror";

  /** Few, so that ordinary tests also read the journal back from its files. */
  private static final int ENTRIES_IN_MEMORY = 16;

  final World world;
  final FakeEndpoint<Exchange> exchange;
  final FakeNode node;

  final HangingArchive archive = new HangingArchive();

  /** What the observer saw, such as {@code north order 3 accepted}. */
  final List<String> seen = new ArrayList<>();

  long observedFills;
  private long nextEntry;
  private int endpoints;

  Rig(long seed, ExchangeConfig config) {
    this(seed, config, config::loadMarket);
  }

  /** {@code market} serves the exchange's own thread. */
  Rig(long seed, ExchangeConfig config, Supplier<Market> market) {
    world = new World(seed);
    exchange =
        world.start(
            Names.EXCHANGE,
            env ->
                new Exchange(archive.around(env), config, market.get(), this, ENTRIES_IN_MEMORY));
    node = exchange.node();
  }

  static ExchangeConfig config(MarketConfig market, long durationNs, long delayNs, double ratio) {
    return new ExchangeConfig(
        1,
        market,
        durationNs,
        delayNs,
        ratio,
        ratio,
        10 * MS,
        60 * SECOND,
        0,
        List.of("a,\"b\""),
        1,
        0,
        0);
  }

  /** An exchange that rejects nothing by chance, and whose market has two symbols. */
  static Rig plain() {
    return new Rig(1, config(MarketConfig.steady(2, 1000), 60 * SECOND, 0, 0));
  }

  FakeEndpoint<Peer> dial(String from, String service) {
    return world.start(Names.endpoint(from, endpoints++), env -> new Peer(env, service));
  }

  FakeEndpoint<Peer> connect(String from, String service) {
    FakeEndpoint<Peer> peer = dial(from, service);
    world.runUntil(() -> peer.agent().connected(), 3 * SECOND);
    return peer;
  }

  /** Connects a worker that logs in whenever its link opens. */
  FakeEndpoint<Peer> emitter(String worker) {
    FakeEndpoint<Peer> emitter = connect(worker, VenueMessage.SERVICE);
    Peer peer = emitter.agent();
    peer.onConnect =
        () -> peer.send(VenueMessage.CODEC.toBytes(new VenueMessage.Login(CLUSTER, 1)));
    emitter.call(agent -> agent.onConnect.run());
    return emitter;
  }

  FakeEndpoint<Peer> subscribe(String service, long from, long until) {
    FakeEndpoint<Peer> reader = connect("north.log", service);
    send(reader, new StreamMessage.Subscribe(from, until));
    return reader;
  }

  /** Returns every report that the exchange has made and will publish within 100 ms. */
  List<Report> allReports() {
    Peer reader = subscribe(StreamMessage.REPORTS, 0, Long.MAX_VALUE).agent();
    world.runFor(100 * MS);
    return reader.reports();
  }

  <M extends ExchangeControl> M ask(ExchangeControl request, Class<M> answer) {
    FakeEndpoint<Peer> operator = connect(Names.OPERATOR, ExchangeControl.SERVICE);
    operator.call(peer -> peer.send(ExchangeControl.CODEC.toBytes(request)));
    world.runUntil(() -> !operator.agent().frames.isEmpty(), SECOND);
    return operator.agent().messages(ExchangeControl.CODEC, answer).get(0);
  }

  Status open() {
    return ask(new ExchangeControl.Open(), Status.class);
  }

  Status status() {
    return ask(new ExchangeControl.GetStatus(true), Status.class);
  }

  void runMs(long ms) {
    world.runFor(ms * MS);
  }

  static void send(FakeEndpoint<Peer> reader, StreamMessage message) {
    reader.call(peer -> peer.send(StreamMessage.CODEC.toBytes(message)));
  }

  static void fence(FakeEndpoint<Peer> emitter, long epoch) {
    emitter.call(
        peer -> peer.send(VenueMessage.CODEC.toBytes(new VenueMessage.Fence(0, epoch, 0, ""))));
  }

  static void submit(FakeEndpoint<Peer> emitter, long epoch, Order order) {
    emitter.call(peer -> peer.send(frame(epoch, order)));
  }

  static byte[] frame(long epoch, Order order) {
    Submission submission = new Submission();
    submission.epoch = epoch;
    submission.order.copyFrom(order);
    submission.seal(order);
    byte[] frame = new byte[Submission.BYTES];
    submission.write(new UnsafeBuffer(frame), 0);
    return frame;
  }

  /** A buy that is too low ever to trade. */
  static Order idle(long id) {
    return order(id, Side.BUY, 100, 1);
  }

  static Order order(long id, Side side, long quantity, long price) {
    Order order = new Order();
    order.id = id;
    order.rootId = id;
    order.side = side;
    order.quantity = quantity;
    order.price = price;
    order.maxAgeNs = Order.NEVER_EXPIRES;
    return order;
  }

  static Order amend(Order.Kind kind, long id, long rootId, long quantity, long price) {
    Order order = order(id, Side.BUY, quantity, price);
    order.kind = kind;
    order.rootId = rootId;
    return order;
  }

  /** Returns each report as its type, order ID and what still rests. */
  static List<String> brief(List<Report> reports) {
    return reports.stream().map(r -> r.type + " " + r.order.id + " " + r.leavesQuantity).toList();
  }

  @Override
  public void onFence(long entry, long timeNs, Site site, int strategy, long epoch, Result result) {
    if (isNew(entry)) {
      seen.add(site.label() + " fence " + epoch + " " + result.label());
    }
  }

  @Override
  public void onOrder(long entry, long timeNs, Site site, long epoch, Order order, Result result) {
    if (isNew(entry)) {
      seen.add(site.label() + " order " + order.id + " " + result.label());
    }
  }

  @Override
  public void onFill(long entry, Report fill) {
    observedFills += isNew(entry) ? 1 : 0;
  }

  private boolean isNew(long entry) {
    boolean isNew = entry >= nextEntry;
    nextEntry = Math.max(nextEntry, entry + 1);
    return isNew;
  }
}
