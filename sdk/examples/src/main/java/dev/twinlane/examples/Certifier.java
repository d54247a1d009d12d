package dev.twinlane.examples;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Gauge;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Table;
import dev.twinlane.api.Ticket;

/**
 * Sends each kind of order in turn, for one lot of its first symbol, and judges the answers. Each
 * step has a gauge, which is 1 if it passed and 0 if not. It then goes on placing and cancelling,
 * or with {@code repeat} goes through all steps again, and counts that in the gauge {@code rounds}.
 * With {@code rest} it only keeps one order resting, far from the market.
 */
@SuppressWarnings("NullAway.Init")
public final class Certifier implements Strategy {
  private static final long PATIENCE_NS = 10_000_000_000L;

  /** Orders that must not trade lie this many hundredths from the market, or two ticks. */
  private static final long AWAY_PERCENT = 2;

  private enum Step {
    CANCEL,
    REPLACE_CHAIN,
    IMMEDIATE_OR_CANCEL,
    FILL_OR_KILL,
    SHORT_SALE,
    POST_ONLY,
    POST_ONLY_TAKES_NOTHING,
    ON_OPEN_IS_ANSWERED,
    ON_CLOSE,
    LIMIT_FILL,
    MARKET_FILL
  }

  /** What is known of the step under way. */
  private enum Fact {
    ORDER_ID,
    BEGAN_NS,
    UNANSWERED,
    REJECTIONS,
    FILLS
  }

  private final Step[] steps = Step.values();
  private final Gauge[] verdicts = new Gauge[steps.length];
  private Gauge rounds;
  private Cell done;
  private Table<Fact> facts;
  private boolean repeats;
  private boolean rests;
  private int profile;
  private long paceNs;

  @Override
  public void declare(Setup setup) {
    for (Step step : steps) {
      verdicts[step.ordinal()] = setup.gauge(step.name());
    }
    rounds = setup.gauge("rounds");
    done = setup.cell("done");
    facts = setup.table("facts", Fact.class, 1);
    repeats = setup.parameters().flag("repeat", false);
    rests = setup.parameters().flag("rest", false);
    profile = (int) setup.parameters().whole("profile", 0);
    paceNs = setup.parameters().durationNs("pace", 100_000_000);
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(0, context.timeNs());
  }

  @Override
  public void onTimer(Context context, int timer) {
    if (!context.isMarketOpen()) {
      return;
    }
    context.setTimer(0, context.timeNs() + paceNs);
    if (rests) {
      keepOneResting(context);
      return;
    }
    long id = facts.get(0, Fact.ORDER_ID);
    boolean ended = context.openOrderIndex(id) < 0 && facts.get(0, Fact.UNANSWERED) == 0;
    if (id == 0 && context.lastPrice(0) != 0) {
      begin(context, step());
    } else if (id != 0 && (ended || context.timeNs() - facts.get(0, Fact.BEGAN_NS) > PATIENCE_NS)) {
      context.cancel(id);
      conclude(ended);
    }
  }

  @Override
  public void onAccepted(Context context, OrderEvent event) {
    count(event, Fact.UNANSWERED, -1);
  }

  @Override
  public void onRejected(Context context, OrderEvent event) {
    count(event, Fact.UNANSWERED, -1);
    count(event, Fact.REJECTIONS, 1);
  }

  @Override
  public void onCancelled(Context context, OrderEvent event) {
    count(event, Fact.UNANSWERED, event.request() == OrderEvent.Request.CANCEL ? -1 : 0);
  }

  /** The venue has had no chance to answer, so the step begins again. */
  @Override
  public void onCancelledUnsent(Context context, OrderEvent event) {
    if (event.orderId() == facts.get(0, Fact.ORDER_ID)) {
      forgetFacts();
    }
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    count(fill, Fact.FILLS, 1);
  }

  private void keepOneResting(Context context) {
    if (context.openOrderCount() == 0 && context.lastPrice(0) != 0) {
      send(context.order(Side.BUY, 0, context.lotSize(0), away(context, -1)));
    }
  }

  private long send(Ticket ticket) {
    return (profile == 0 ? ticket : ticket.profile(profile)).send().orderId();
  }

  private Step step() {
    return repeats || done.get() < steps.length
        ? steps[(int) (done.get() % steps.length)]
        : Step.CANCEL;
  }

  private void begin(Context context, Step step) {
    long lot = context.lotSize(0);
    long low = away(context, -1);
    long high = away(context, 1);
    Ticket ticket =
        switch (step) {
          case CANCEL, REPLACE_CHAIN -> context.order(Side.BUY, 0, lot, low);
          case IMMEDIATE_OR_CANCEL -> context.order(Side.BUY, 0, lot, low).immediateOrCancel();
          case FILL_OR_KILL -> context.order(Side.BUY, 0, lot, low).fillOrKill();
          case SHORT_SALE -> context.order(Side.SELL, 0, lot, high).shortSale();
          case POST_ONLY -> context.order(Side.BUY, 0, lot, low).postOnly();
          case POST_ONLY_TAKES_NOTHING -> context.order(Side.BUY, 0, lot, high).postOnly();
          case ON_OPEN_IS_ANSWERED -> context.order(Side.BUY, 0, lot, low).atOpen();
          case ON_CLOSE -> context.order(Side.BUY, 0, lot, low).atClose();
          case LIMIT_FILL -> context.order(Side.BUY, 0, lot, high);
          case MARKET_FILL -> context.marketOrder(Side.SELL, 0, Math.max(lot, context.position(0)));
        };
    long id = send(ticket);
    if (id == 0) {
      return;
    }
    facts.set(0, Fact.ORDER_ID, id);
    facts.set(0, Fact.BEGAN_NS, context.timeNs());
    facts.set(0, Fact.UNANSWERED, 1);
    switch (step) {
      case IMMEDIATE_OR_CANCEL, FILL_OR_KILL, LIMIT_FILL, MARKET_FILL -> {}
      case REPLACE_CHAIN -> {
        expect(context.replace(id, 2 * lot, low));
        expect(context.replace(id, 2 * lot, low - context.tickSize(0)));
        expect(context.cancel(id));
      }
      default -> expect(context.cancel(id));
    }
  }

  private void conclude(boolean ended) {
    boolean filled = facts.get(0, Fact.FILLS) > 0;
    boolean passed =
        switch (step()) {
          case LIMIT_FILL, MARKET_FILL -> filled;
          case POST_ONLY_TAKES_NOTHING, ON_OPEN_IS_ANSWERED -> !filled;
          default -> facts.get(0, Fact.REJECTIONS) == 0;
        };
    if (done.get() < steps.length) {
      verdicts[step().ordinal()].set(ended && passed ? 1 : 0);
    } else if (ended && passed) {
      rounds.set((double) (done.get() + 1 - steps.length));
    }
    done.set(done.get() + 1);
    forgetFacts();
  }

  private void forgetFacts() {
    for (Fact fact : Fact.values()) {
      facts.set(0, fact, 0);
    }
  }

  private void expect(Receipt request) {
    facts.set(0, Fact.UNANSWERED, facts.get(0, Fact.UNANSWERED) + (request.orderId() == 0 ? 0 : 1));
  }

  private void count(OrderEvent event, Fact fact, long change) {
    if (event.orderId() == facts.get(0, Fact.ORDER_ID)) {
      facts.set(0, fact, facts.get(0, fact) + change);
    }
  }

  private static long away(Context context, long sign) {
    long last = context.lastPrice(0);
    long tick = context.tickSize(0);
    long price = last + sign * Math.max(Math.abs(last) * AWAY_PERCENT / 100, 2 * tick);
    return price - Math.floorMod(price, tick);
  }
}
