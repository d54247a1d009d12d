package dev.twinlane.sim;

import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.engine.orders.Verdict.Fate;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.ManualEntry;
import java.util.List;
import java.util.function.Consumer;

/** An operator who trades in one strategy's books by hand, and gives each request twice. */
final class Trader {
  private static final long RETRY_NS = 50 * World.MILLISECOND_NS;

  private final Stage stage;
  private final Dice dice;
  private final Deployment strategy;
  private final Runnable done;

  Trader(Stage stage, Deployment strategy, Runnable done) {
    this.stage = stage;
    this.strategy = strategy;
    this.done = done;
    dice = stage.dice;
  }

  /** Sends a market order, or one that rests until it is cancelled. */
  void sendOrder() {
    boolean rests = dice.oneIn(2);
    Side side = rests || dice.oneIn(2) ? Side.BUY : Side.SELL;
    var order =
        new ManualEntry.ManualOrder(
            request(),
            strategy.symbols()[0],
            side,
            dice.between(1, 300),
            rests ? Prices.CENT : 0,
            false,
            false);
    log(order, () -> log(order, () -> follow(order, Site.NORTH, this::cancel)));
  }

  private void cancel(ManualResult sent) {
    var cancel = new ManualEntry.ManualCancel(request(), sent.id());
    log(cancel, () -> log(cancel, () -> follow(cancel, Site.SOUTH, any -> done.run())));
  }

  /** Leaves the strategy paused. */
  void flatten(int seconds) {
    var order = new ManualEntry.Flatten(request(), seconds, 500);
    log(order, () -> log(order, () -> follow(order, Site.SOUTH, this::onFlattened)));
  }

  private void onFlattened(ManualResult result) {
    if (result.verdict().fate() == Fate.FLAT) {
      stage.checks.facts().manual().requireFlat(strategy.strategy());
    }
    done.run();
  }

  private ManualEntry.Request request() {
    long timeNs = stage.checks.facts().manual().clockNs(strategy.lane());
    return new ManualEntry.Request(
        strategy.strategy(), "trader", "", timeNs, dice.random().nextLong(), 0);
  }

  private void log(ManualEntry entry, Runnable then) {
    stage.operator.attempt(
        strategy.lane(),
        entry,
        dice.random().nextLong(),
        refusal -> {
          if (refusal.isEmpty()) {
            then.run();
          } else if (refusal.contains("is suspended")) {
            done.run();
          } else {
            throw Events.violation("a sound request was refused:", refusal);
          }
        });
  }

  private void follow(ManualEntry entry, Site site, Consumer<ManualResult> then) {
    String worker = Names.worker(site, stage.checks.facts().host(entry.strategy()));
    stage.operator.askApart(
        Names.endpoint(worker, strategy.lane()),
        new BooksMessage.GetManual(entry.strategy(), entry.request().key()),
        reply -> {
          if (reply instanceof BooksMessage.Manual answer
              && !List.of(Fate.CLOSING, Fate.SAVED).contains(answer.result().verdict().fate())) {
            stage.events.count(
                entry.getClass().getSimpleName() + " " + answer.result().verdict().fate());
            then.accept(answer.result());
          } else if (OperatorFaults.looksNotDeterministic(stage, entry.strategy())) {
            done.run(); // It waits for a rebuild, which comes only once nobody else is at work.
          } else {
            stage.world.after(RETRY_NS, () -> follow(entry, site.other(), then));
          }
        });
  }
}
