package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.engine.Replica;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;

/** A command that changes a running strategy, at one position in the log. */
abstract class ChangeCommand extends NamedStrategyCommand {

  ChangeCommand(PrintStream out) {
    super(out);
  }

  /** Commits the change that follows {@code before}, and returns what the log then says. */
  final AdminMessage.Description commit(
      StrategyClient client,
      AdminMessage.Description before,
      Entry.Change.Action action,
      Deployment next)
      throws IOException {
    return client.change(before, action, next, author.name);
  }

  /** Has the workers load a deployment and one of them try it. Refuses one that would fault. */
  final Replica.Rehearsal rehearse(
      StrategyClient client, Entry.Change.Action action, Deployment next) throws IOException {
    client.prepare(next);
    Replica.Rehearsal rehearsal = client.rehearse(action, next);
    if (!rehearsal.problem().isEmpty()) {
      throw new BadInputException(
          name + " is unchanged, since in a dry run " + rehearsal.problem());
    }
    return rehearsal;
  }

  /** Waits for a replica to get past the change, says so, and returns the exit code. */
  final int report(StrategyClient client, AdminMessage.Description after, String done)
      throws IOException {
    String problem = client.await(after, books -> true).problem();
    out.println(name + " " + done + " from position " + after.position() + ".");
    if (!problem.isEmpty()) {
      out.println(
          "It is faulted: " + problem + ". Upgrade it, or resume it to try its code again.");
    }
    return problem.isEmpty() ? 0 : 1;
  }
}
