package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.gateway.state.report.Execution.Status;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.SplittableRandom;

/** Words a venue's reports for a {@link BusyDay}. It keeps no book. */
final class Counterparty {
  private static final String PADDING = "58=" + "x".repeat(130) + "|";

  private final SplittableRandom random;
  private long executions;

  /** The ID of the fill that it has told of last. */
  private String lastFill = "";

  Counterparty(SplittableRandom random) {
    this.random = random;
  }

  /** Returns what a sound venue says to a request. */
  List<Execution> answer(Outgoing.Request request, long timeNs) {
    Order intent = request.intent();
    long filled = request.totalQuantity() - intent.quantity;
    if (intent.kind == Order.Kind.CANCEL) {
      return List.of(say(request, request.id(), Kind.CANCELLED, Status.ENDED, 0, 0, timeNs));
    }
    Execution accepted =
        say(request, request.id(), Kind.ACCEPTED, Status.RESTING, filled, intent.quantity, timeNs);
    return intent.immediate
        ? List.of(accepted, say(request, request.id(), Kind.FILL, Status.FILLED, 100, 0, timeNs))
        : List.of(accepted);
  }

  /** Returns anything about a request's order, whether or not it fits. */
  Execution anything(Outgoing.Request request, long timeNs) {
    String id =
        switch (random.nextInt(6)) {
          case 0 -> "";
          case 1 -> request.order().acceptedId();
          default -> request.id();
        };
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    Status status = Status.values()[random.nextInt(Status.REJECTED.ordinal() + 1)];
    return say(request, id, kind, status, 50L * random.nextInt(3), 50L * random.nextInt(3), timeNs);
  }

  private Execution say(
      Outgoing.Request request,
      String id,
      Kind kind,
      Status status,
      long filled,
      long leaves,
      long timeNs) {
    Order root = request.order().root();
    String ticker = "S" + root.symbol;
    String executionId = "E" + ++executions;
    String refersTo = kind == Kind.BUSTED || kind == Kind.CORRECTED ? lastFill : "";
    lastFill = kind == Kind.FILL ? executionId : lastFill;
    // A few orders share the venue's name for them.
    String venueId = root.id % 997 == 0 ? "SAME" : "V" + (root.id & 0xffffffffffL);
    String text = "35=D|11=" + id + "|1=FIRM|55=" + ticker + "|" + PADDING;
    return new Execution(
        kind,
        id,
        request.intent().kind == Order.Kind.NEW ? "" : request.order().acceptedId(),
        0,
        timeNs,
        false,
        root.symbol,
        root.side,
        kind == Kind.FILL ? filled : 0,
        request.intent().price,
        filled,
        leaves,
        Reason.NONE,
        new Report.Details(executionId, "", "FIRM", venueId, refersTo, "", text, text),
        new Execution.Facts(
            status,
            ticker,
            List.of(new Execution.Bearer(root.symbol, request.intent().price)),
            true,
            false,
            request.intent().kind == Order.Kind.REPLACE,
            false,
            true,
            false,
            false,
            false,
            Execution.Facts.NONE.clues()));
  }
}
