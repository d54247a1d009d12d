package dev.twinlane.cli;

import dev.twinlane.server.Health;
import dev.twinlane.server.Operator;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves emitters off workers, or lets them return. */
@Command(
    name = "handover",
    description = "Moves all emitters off a site or worker, and waits until they have moved.")
final class HandoverCommand extends OperatorCommand {
  private static final long CHECK_NS = 100_000_000L;

  @Parameters(paramLabel = "TARGET", description = Workers.HELP)
  String target = "";

  @Option(names = "--undo", description = "Lets the emitters move home again.")
  boolean undo;

  HandoverCommand(PrintStream out) {
    super(out, 30);
  }

  @Override
  int run(Operator operator) throws IOException {
    Workers workers = Workers.named(target, operator.config().topology());
    operator.commandAllLanes(new Entry.Drain(workers.site(), workers.worker(), !undo), timeout());
    if (undo) {
      out.println(
          "Emitters may return to " + target + ", and will once it is caught up and stable.");
      return 0;
    }
    long startNs = System.nanoTime();
    while (true) {
      String other = workers.site().other().label();
      long left =
          strategies(operator).stream()
              .filter(s -> workers.host(s) && !s.waiting().startsWith(Health.SUSPENDED))
              .filter(s -> !s.trading() || !s.emitter().equals(other))
              .count();
      if (left == 0) {
        out.println("No strategy emits from " + target + ". To let them return, add --undo.");
        return 0;
      } else if (System.nanoTime() - startNs > timeout().toNanos()) {
        throw new IOException(
            "the handover stands, but "
                + left
                + " strategies do not trade from "
                + other
                + " yet; twinlane status says why");
      }
      LockSupport.parkNanos(CHECK_NS);
    }
  }
}
