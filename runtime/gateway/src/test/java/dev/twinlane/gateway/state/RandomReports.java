package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Clues;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.zip.CRC32C;

/** A state whose venue says anything at all about the requests, and a checksum of what it does. */
final class RandomReports implements Effects {
  private static final int STATUSES_OF_VERSION_4 = 6;

  GatewayState state = new GatewayState(new byte[0], this);

  private final Random random;
  private final CRC32C deeds = new CRC32C();
  private final List<Outgoing.Request> requests = new ArrayList<>();
  private long connection;
  private long epoch;
  private boolean revoked = true;
  private long lastId;
  private long nextReport;

  RandomReports(long seed, int version) {
    random = new Random(seed);
    var venue = new Input.Join.Venue("broker", List.of("A"), 0);
    state.join(
        Site.NORTH, 1, new Input.Join(0, new Versions("any", version, version), List.of(venue)));
    apply(new Input.OpenDay(1));
  }

  long checksum() {
    Summary.Whole whole = Summary.unpack(state.summary().get());
    deeds.update(Codec.of(Summary.class).toBytes(whole.summary()));
    whole.book().records().forEach(deeds::update);
    return deeds.getValue();
  }

  /** Returns the checksum of what it has sent and reported, without what it stores. */
  long checksumOfDeeds() {
    return deeds.getValue();
  }

  void restart() {
    state = new GatewayState(state.summary().get(), this);
  }

  void apply(Input input) {
    note(state.apply(Site.NORTH, input));
    for (; nextReport < state.reports().next(); nextReport++) {
      deeds.update(Objects.requireNonNull(state.reports().report(nextReport)));
    }
  }

  void step() {
    state.moveTo(state.position() + 1, state.timeNs() + random.nextInt(200_000_000));
    if (!state.holding("A").isOpen()) {
      logOn();
    }
    if (revoked) {
      revoked = false;
      apply(new Input.Fence(0, 0, ++epoch, 1, "maker", List.of(1L)));
    }
    switch (requests.isEmpty() ? 0 : random.nextInt(20)) {
      case 0, 1 -> submit(Order.Kind.NEW, lastId + 1);
      case 2, 3 -> submit(Order.Kind.REPLACE, recent().order().root().id);
      case 4 -> submit(Order.Kind.CANCEL, recent().order().root().id);
      case 5 -> apply(new Input.Halt(0, CancelScope.ALL));
      case 6 -> apply(new Input.Settle(recent().id(), random.nextBoolean()));
      case 7, 8, 9 -> apply(new Input.Pulse(nextReport, 0));
      default -> {
        long next = state.login("A").nextIncoming();
        apply(new Input.Received(connection, next, next + 1, state.timeNs(), Optional.of(news())));
        apply(new Input.Echoed(connection));
      }
    }
  }

  private void logOn() {
    long unused = state.login("A").nextOutgoing();
    apply(new Input.Restart("A", 0, 0));
    apply(new Input.Connect("A", ++connection, 0, false));
    apply(new Input.Cut(connection, unused));
    apply(new Input.Say(connection, Outgoing.Word.TEST_REQUEST, "open"));
    apply(new Input.Opened(connection));
  }

  private Outgoing.Request recent() {
    return requests.get(requests.size() - 1 - random.nextInt(Math.min(4, requests.size())));
  }

  private void submit(Order.Kind kind, long rootId) {
    Order order = new Order();
    order.kind = kind;
    order.id = ++lastId;
    order.rootId = rootId;
    order.quantity = 10 + tens();
    order.price = 100;
    order.causeTimeNs = state.timeNs();
    order.maxAgeNs = Order.NEVER_EXPIRES;
    apply(new Input.Submit(epoch, OrderBytes.of(order)));
  }

  private long tens() {
    return 10L * random.nextInt(4);
  }

  private Execution news() {
    Outgoing.Request request = recent();
    Execution.Kind[] kinds = Execution.Kind.values();
    int kind = random.nextInt(kinds.length + 8);
    return new Execution(
        kind < kinds.length
            ? kinds[kind]
            : kind % 2 == 0 ? Execution.Kind.FILL : Execution.Kind.ACCEPTED,
        request.id(),
        random.nextBoolean() ? "" : request.order().acceptedId(),
        random.nextBoolean() ? 0 : request.number(),
        state.timeNs(),
        random.nextInt(5) == 0,
        0,
        Side.BUY,
        10 + tens(),
        100,
        tens(),
        tens(),
        Reason.NONE,
        new Report.Details(
            "E" + (lastId + random.nextInt(3)),
            "",
            "",
            "V" + request.order().root().id,
            "E" + (lastId - random.nextInt(3)),
            "",
            "",
            ""),
        facts());
  }

  private Execution.Facts facts() {
    Execution.Status[] statuses = Execution.Status.values();
    boolean hasClues = state.version() >= Clues.SINCE;
    return state.version() < Execution.CHECKED_FROM
        ? Execution.Facts.NONE
        : new Execution.Facts(
            statuses[random.nextInt(hasClues ? statuses.length : STATUSES_OF_VERSION_4)],
            "AAA",
            List.of(new Execution.Bearer(0, 100)),
            true,
            false,
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean(),
            false,
            false,
            false,
            hasClues ? clues() : Clues.NONE);
  }

  private Clues clues() {
    return new Clues(
        Clues.Sign.values()[random.nextInt(Clues.Sign.values().length)],
        Clues.Term.values()[random.nextInt(Clues.Term.values().length)],
        random.nextInt(4) == 0,
        random.nextInt(4) == 0,
        random.nextInt(20) == 0,
        random.nextInt(4) == 0);
  }

  private void note(String deed) {
    deeds.update(deed.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void onNumbered(long forConnection, Outgoing message) {
    note(message.getClass().getSimpleName() + message.number());
    if (message instanceof Outgoing.Request request) {
      requests.add(request);
      note(
          request.id()
              + request.order().acceptedId()
              + request.order().venueId()
              + request.totalQuantity());
    }
  }

  @Override
  public void onAnswer(VenueMessage.Answer answer) {
    revoked |= answer instanceof VenueMessage.Revoked;
  }

  @Override
  public void onTicks(byte[] run) {}

  @Override
  public void onNote(String text) {}

  @Override
  public void onAlarm(String text) {
    note(text);
  }
}
