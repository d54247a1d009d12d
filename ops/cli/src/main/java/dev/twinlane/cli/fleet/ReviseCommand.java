package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.DataFile;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.Replica;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** A command that edits a strategy's deployment. The change is tried before it is made. */
abstract class ReviseCommand extends ChangeCommand {
  @Option(
      names = "--dry-run",
      description = "Tries it on the strategy's present state, and changes nothing.")
  boolean dryRun;

  /** What {@link #edit} finds that the cluster must store. */
  final List<byte[]> jars = new ArrayList<>();

  private final List<DataFile> data = new ArrayList<>();
  private final String done;
  private boolean oneSite;

  /** {@code done} says how the strategy stands afterwards. */
  ReviseCommand(PrintStream out, String done) {
    super(out);
    this.done = done;
  }

  abstract void edit(Draft draft, Operator operator);

  Entry.Change.Action action() {
    return Entry.Change.Action.REVISE;
  }

  final void attach(Draft draft, Uploads uploads) {
    oneSite = uploads.oneSite;
    uploads
        .dataFiles()
        .forEach(
            (key, file) -> {
              draft.data.put(key, file.hash());
              data.add(file);
            });
  }

  @Override
  protected final int run(Operator operator, StrategyClient client) throws IOException {
    AdminMessage.Description now = client.describeLatest();
    Deployment next = now.deployment().with(draft -> edit(draft, operator));
    next.checkFollows(now.deployment());
    client.store(jars, data, oneSite);
    // The same start-of-day positions mean something new on each day.
    if (action() == Entry.Change.Action.REVISE && next.isSameAs(now.deployment())) {
      return report(client, now, "needs no change, and is as asked");
    }
    Replica.Rehearsal rehearsal = rehearse(client, action(), next);
    out.println("The dry run passed: " + rehearsal.fate() + ".");
    if (action() == Entry.Change.Action.SET_POSITIONS) {
      boolean flat = rehearsal.holdings().stream().allMatch(held -> held.quantity() == 0);
      out.println(flat ? "That leaves no position." : "With today's fills, that gives:");
      ShowCommand.printHoldings(out, rehearsal.holdings(), new SymbolNames(operator));
    }
    return dryRun ? 0 : report(client, commit(client, now, action(), next), done);
  }
}
