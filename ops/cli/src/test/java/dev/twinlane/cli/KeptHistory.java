package dev.twinlane.cli;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What happens in a kept cluster beside its market maker, so that many rules bear on its hashes.
 */
final class KeptHistory {
  static final List<String> STRATEGIES = List.of("pairs", "rough", KeptHistory.FAULTED);

  /** The strategy that is left faulted. */
  static final String FAULTED = "faulted";

  private static final String ROUGH =
      """
      import dev.twinlane.api.*;

      public final class Rough implements Strategy {
        private Cell rounds;
        private Cell resting;
        private Cell failed;

        @Override public void declare(Setup setup) {
          rounds = setup.cell("rounds");
          resting = setup.cell("resting");
          failed = setup.cell("failed");
        }

        @Override public void onOpen(Context context) {
          context.setTimer(0, context.timeNs());
        }

        @Override public void onReconfigure(Context context) {
          if (context.parameters().whole("lot", 0) == 104) throw new IllegalStateException("this change fails");
        }

        @Override public void onQuote(Context context, Tick quote) {
          if (quote.symbol() == 0 && resting.get() == 0) resting.set(quote.price());
        }

        @Override public void onTimer(Context context, int timer) {
          long round = rounds.get();
          rounds.set(round + 1);
          context.setTimer(0, context.timeNs() + 100_000_000L);
          long price = resting.get() / 100 * 100;
          Side side = round / 6 % 2 == 0 ? Side.BUY : Side.SELL;
          if (price == 0 || !("round " + round).matches("round \\\\d+")) return;
          switch ((int) (round % 6)) {
            case 0 -> context.buy(0, 100, price - 5_000);
            case 1 -> {
              if (context.openOrderCount() > 0) context.replace(context.openOrder(0).orderId(), 200, price - 4_000);
            }
            case 2 -> context.marketOrder(side, 0, 100).mustSend().send();
            case 3 -> context.order(side, 0, 300, price + side.sign() * 2_000).immediateOrCancel()
                .linkedWith(side.opposite(), 0, 70, price + side.sign() * 4_000).send();
            case 4 -> context.buy(0, 5_000_000, price);
            default -> {
              if (context.openOrderCount() > 2) context.cancel(context.openOrder(0).orderId());
            }
          }
        }

        @Override public void onFill(Context context, OrderEvent fill) {
          if (VERSION == 1 && rounds.get() > 12) throw new IllegalStateException("a bad fill");
        }

        private static final int VERSION = NUMBER;
      }
      """;

  private final LocalCluster cluster;

  private final Path directory;

  KeptHistory(LocalCluster cluster, Path directory) {
    this.directory = directory;
    this.cluster = cluster;
  }

  /** Deploys into the open market, and has faults, changes, halts and a night follow. */
  void play() throws IOException, InterruptedException {
    String terms = " --state-mb 1 --symbols 0,1 --home ";
    String pairs = " --jar " + LocalCluster.JAR + " --class dev.twinlane.examples.PairsHedger";
    run("deploy --name pairs" + pairs + terms + "south");
    String faulty = rough(1);
    run("deploy --name rough --class Rough" + faulty + terms + "north");
    run("deploy --name " + FAULTED + " --class Rough" + faulty + terms + "south");
    cluster.await("show rough", "a bad fill");
    run("upgrade rough" + rough(2));
    run("reduce-only --all", "reduce-only --all --undo");
    run("halt pairs --cancel-orders --reason drill", "lift pairs");
    run("pause rough --cancel-orders", "resume rough");
    run("set pairs --price-band-bps 1", "set pairs --price-band-bps 500");
    run("subscribe pairs --add 2,3", "set-positions rough 0=150@49");
    run("handover north", "handover north --undo", "rebuild pairs");
    run("upgrade rough" + rough(3), "rollback rough");
    logFailingChange();
    cluster.await("show rough", "this change fails");
    run("resume rough", "set rough --param lot=1");
    run("close-market", "open-market");
    run("set rough --max-order-rate 5", "subscribe pairs --drop 3");
    cluster.await("show " + FAULTED, "a bad fill");
  }

  /** A command would rehearse the change, and refuse it. */
  private void logFailingChange() throws IOException {
    Duration patience = Duration.ofSeconds(60);
    try (Operator operator = new Operator(directory)) {
      StrategyClient client =
          StrategyClient.named(operator, operator.surveyWhenLed(patience), "rough", patience);
      DeployMessage.Description now = client.describeLatest();
      Deployment failing = now.deployment().with(draft -> draft.parameters.put("lot", "104"));
      client.change(now, Entry.Change.Action.REVISE, failing, "keeper");
    }
  }

  private String rough(int version) throws IOException {
    return cluster.jar("rough" + version, "Rough", ROUGH.replace("NUMBER", "" + version));
  }

  private void run(String... commands) throws InterruptedException {
    run(cluster, commands);
  }

  /** Lets the strategies trade under each command for a while. */
  static void run(LocalCluster cluster, String... commands) throws InterruptedException {
    for (String command : commands) {
      cluster.run(command).succeeded();
      Thread.sleep(700);
    }
  }
}
