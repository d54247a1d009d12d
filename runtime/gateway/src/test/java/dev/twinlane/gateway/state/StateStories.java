package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A state whose strategy 0 trades on the login A, at North. It goes through its summary after every
 * input, so a field that the summary lacks fails a story too.
 */
abstract class StateStories implements Effects {
  static final long SECOND = 1_000_000_000L;
  static final long A = 1000;
  static final long B = 2000;

  final List<Outgoing> numbered = new ArrayList<>();
  final List<VenueMessage.Answer> answers = new ArrayList<>();
  final ArrayDeque<VenueMessage.Inherited> inherited = new ArrayDeque<>();
  GatewayState state = new GatewayState(new byte[0], this);

  /** The present connection of the login A, which is open. Its next number is 4. */
  long connection = A;

  StateStories(int version) {
    state.join(
        Site.NORTH,
        1,
        new Input.Join(
            0,
            new Versions("any", version, version),
            List.of(new Input.Join.Venue("broker", List.of("A", "B"), 0))));
    apply(
        new Input.OpenDay(1),
        new Input.Connect("A", A, 0, false),
        new Input.Cut(A, 1),
        test(A),
        new Input.Opened(A));
    fence(1);
  }

  void apply(Input... inputs) {
    for (Input input : inputs) {
      state.moveTo(state.position() + 1, 0);
      state.admit(Site.NORTH, 1, state.tenure(Site.NORTH).next());
      state.apply(Site.NORTH, Input.CODEC.fromBytes(Input.CODEC.toBytes(input)));
      state = new GatewayState(state.summary().get(), this);
    }
  }

  /** Applies an input without going through a summary, which a large book could not afford. */
  void log(Input input) {
    state.admit(Site.NORTH, 1, state.tenure(Site.NORTH).next());
    state.apply(Site.NORTH, input);
  }

  /** Lets time pass, up to a pulse. */
  void pass(long durationNs) {
    state.moveTo(state.position(), state.timeNs() + durationNs);
    apply(new Input.Pulse(0, state.timeNs() + SECOND));
  }

  List<Outgoing.Request> requests() {
    return numbered.stream()
        .map(one -> one instanceof Outgoing.Unawaited stray ? stray.cancel() : one)
        .filter(Outgoing.Request.class::isInstance)
        .map(Outgoing.Request.class::cast)
        .toList();
  }

  static String text(long id) {
    return OrderIds.text(1, 0, 0, id);
  }

  void submit(Order intent) {
    apply(new Input.Submit(1, OrderBytes.of(intent)));
  }

  static Input test(long onConnection) {
    return new Input.Say(onConnection, Outgoing.Word.TEST_REQUEST, "open");
  }

  void reconnect() {
    apply(
        new Input.Disconnect(connection, "lost", false),
        new Input.Connect("A", ++connection, 0, false));
  }

  void openAt(long firstUnconsumed) {
    apply(
        new Input.Cut(connection, firstUnconsumed), test(connection), new Input.Opened(connection));
  }

  void fence(long epoch) {
    apply(new Input.Fence(0, 0, epoch, 1, "maker", List.of(1L)));
  }

  void submit(long epoch, long id) {
    apply(new Input.Submit(epoch, OrderBytes.of(intent(Order.Kind.NEW, id, id))));
  }

  static Input cancel(long id, long rootId) {
    return new Input.Submit(1, OrderBytes.of(intent(Order.Kind.CANCEL, id, rootId)));
  }

  static Order intent(Order.Kind kind, long id, long rootId) {
    Order order = new Order();
    order.kind = kind;
    order.id = id;
    order.rootId = rootId;
    order.quantity = 100;
    order.maxAgeNs = Order.NEVER_EXPIRES;
    return order;
  }

  void accept(long id) {
    long next = state.logins().iterator().next().nextIncoming();
    apply(new Input.Received(connection, next, next + 1, 0, Optional.of(acceptance(id))));
  }

  static Execution acceptance(long id) {
    return new Execution(
        Execution.Kind.ACCEPTED,
        text(id),
        "",
        0,
        0,
        false,
        0,
        Side.BUY,
        0,
        0,
        0,
        100,
        Reason.NONE,
        Report.Details.NONE,
        Execution.Facts.NONE);
  }

  int unanswered() {
    return state.logins().stream().mapToInt(login -> login.requests.count()).sum();
  }

  List<Report.Type> reports() {
    List<Report.Type> types = new ArrayList<>();
    for (long sequence = 0; sequence < state.reports().next(); sequence++) {
      byte[] bytes = Objects.requireNonNull(state.reports().report(sequence));
      Report report = new Report();
      report.read(new UnsafeBuffer(bytes), 0, bytes.length);
      types.add(report.type);
    }
    return types;
  }

  @Override
  public void onNumbered(long forConnection, Outgoing message) {
    numbered.add(message);
  }

  @Override
  public void onAnswer(VenueMessage.Answer answer) {
    if (answer instanceof VenueMessage.Inherited latest) {
      inherited.add(latest);
    } else {
      answers.add(answer);
    }
  }

  @Override
  public void onTicks(byte[] run) {}

  @Override
  public void onNote(String text) {}

  @Override
  public void onAlarm(String text) {}
}
