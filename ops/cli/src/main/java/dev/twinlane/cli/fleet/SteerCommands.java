package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that stop a strategy and start it again. */
public final class SteerCommands {
  private SteerCommands() {}

  @Command(
      name = "pause",
      sortOptions = false,
      description =
          "Denies a strategy's new orders and replaces. It still gets events, and can cancel.")
  public static final class Pause extends ChangeCommand {
    @Option(
        names = "--cancel-orders",
        description = "Cancels its open orders too, even if it is faulted, and waits for that.")
    boolean cancelOrders;

    public Pause(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator, StrategyClient client) throws IOException {
      AdminMessage.Description now = client.describeLatest();
      if (!now.paused()) {
        now = commit(client, now, Entry.Change.Action.PAUSE, now.deployment());
      }
      out.println(name + " is paused.");
      if (cancelOrders) {
        client.await(
            commit(client, now, Entry.Change.Action.CANCEL_ORDERS, now.deployment()),
            books -> books.openOrders() == 0);
        out.println("It has no open orders.");
      }
      return 0;
    }
  }

  @Command(
      name = "resume",
      sortOptions = false,
      description =
          "Ends a strategy's pause, or its latch as a runaway. A faulted one goes on with the code that it has.")
  public static final class Resume extends ChangeCommand {
    public Resume(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator, StrategyClient client) throws IOException {
      AdminMessage.Description now = client.resume(author.name);
      return report(
          client,
          now,
          now.halt().isEmpty() ? "is running" : "waits only for its halt to be lifted,");
    }
  }

  @Command(
      name = "retire",
      sortOptions = false,
      description =
          "Ends a strategy for good: cancels its orders and frees its state. It must hold no position.")
  public static final class Retire extends ChangeCommand {
    @Option(
        names = "--keep-positions",
        description = "Retires it even if it holds shares, which no strategy can close afterwards.")
    boolean keepPositions;

    public Retire(PrintStream out) {
      super(out);
    }

    @Override
    protected int run(Operator operator, StrategyClient client) throws IOException {
      AdminMessage.Books last = client.retire(author.name, keepPositions);
      out.println(name + " is retired, and has no open orders.");
      ShowCommand.printHoldings(out, last.holdings(), new SymbolNames(operator));
      return 0;
    }
  }
}
