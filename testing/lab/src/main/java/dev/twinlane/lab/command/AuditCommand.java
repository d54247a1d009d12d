package dev.twinlane.lab.command;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.desk.ShellCommand;
import dev.twinlane.lab.Audit;
import dev.twinlane.lab.child.AuditedNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Judges a cluster that runs on other machines. */
@Command(
    name = "audit",
    sortOptions = false,
    description = "Plays a scenario on a cluster on other machines, and judges the promises.")
public final class AuditCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The scenario that the cluster was made for.")
  Path scenario = Path.of("");

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The operator's directory.")
  Path cluster = Path.of("");

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the evidence.")
  Path directory = Path.of("");

  @Option(names = "--keep", description = "Keeps the copy of the log after a passing run.")
  boolean keep;

  private final PrintStream out;

  AuditCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    try (Operator operator = new Operator(cluster)) {
      return new Audit(scenario, operator, out).run(directory, keep) ? 0 : 1;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the audit was interrupted");
    }
  }

  @Command(
      name = "node-command",
      description = "Prints the shell command of a node that is to be audited.")
  public static final class Node implements Callable<Integer> {
    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "DIR",
        description = "The node's own directory.")
    Path cluster = Path.of("");

    @Parameters(paramLabel = "NAME", description = "Such as north.log or south.worker1.")
    String node = "";

    /**
     * The other ways let a test of power loss show that syncs matter, and gain no measured speed.
     * They are off because they are not how a node runs, and one loses data. Use them where a power
     * cut spares direct writes. See journal/power-loss.md.
     */
    @Option(
        names = "--writes",
        paramLabel = "HOW",
        description =
            "direct (default, as in production), cached (through the page cache), or unsynced"
                + " (cached and never synced: a power cut LOSES saved data).")
    AuditedNode.Writes writes = AuditedNode.Writes.DIRECT;

    /**
     * Off, since a lane then spins. Turn it on where each lane can have a core to itself. It took
     * p50 from 2.89 to 2.70 ms on one machine and from 4.2 to 3.19 on another:
     * journal/own-cores.md.
     */
    @Option(names = "--cores", split = ",", paramLabel = "N", description = "As for twinlane node.")
    List<Integer> cores = new ArrayList<>();

    private final PrintStream out;

    public Node(PrintStream out) {
      this.out = out;
    }

    @Override
    public Integer call() {
      List<String> more = List.of(writes.name());
      out.println(ShellCommand.of(cluster, node, AuditedNode.class, more, cores));
      return 0;
    }
  }
}
