package dev.twinlane.cli;

import dev.twinlane.lab.Audit;
import dev.twinlane.lab.child.AuditedNode;
import dev.twinlane.server.Operator;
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
    description = "Watches a cluster on other machines until the close, and judges the promises.")
final class AuditCommand extends OperatorCommand {
  @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the evidence.")
  Path directory = Path.of("");

  @Option(names = "--jar", required = true, paramLabel = "JAR", description = "Each deployed jar.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--gather",
      required = true,
      paramLabel = "COMMAND",
      description =
          "A shell command, run in DIR after the close. It copies the nodes' files into data/,"
              + " archive/ and hash-logs/.")
  String gather = "";

  AuditCommand(PrintStream out) {
    super(out, StatusCommand.TIMEOUT_SECONDS);
  }

  @Override
  int run(Operator operator) throws IOException {
    List<byte[]> code = jars.stream().map(DeployCommand::readJar).toList();
    try {
      return new Audit(operator, strategies(operator), code, out).run(directory, this::gatherInto)
          ? 0
          : 1;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the audit was interrupted");
    }
  }

  private void gatherInto(Path root) throws IOException, InterruptedException {
    int exitCode =
        new ProcessBuilder("sh", "-c", gather)
            .directory(root.toFile())
            .inheritIO()
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("--gather ended with exit code " + exitCode + "; run the audit again");
    }
  }

  @Command(
      name = "node-command",
      description = "Prints the shell command of a node that is to be audited.")
  static final class Node implements Callable<Integer> {
    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "Its cluster.")
    Path cluster = Path.of("");

    @Parameters(paramLabel = "NAME", description = "Such as north.log or south.worker1.")
    String node = "";

    @Option(
        names = "--hashes",
        required = true,
        paramLabel = "DIR",
        description = "Where a worker records its replicas' hashes.")
    Path hashes = Path.of("");

    @Option(
        names = "--writes",
        paramLabel = "HOW",
        description =
            "direct (default, as in production), cached (through the page cache), or unsynced"
                + " (cached and never synced: a power cut LOSES saved data).")
    AuditedNode.Writes writes = AuditedNode.Writes.DIRECT;

    private final PrintStream out;

    Node(PrintStream out) {
      this.out = out;
    }

    @Override
    public Integer call() {
      List<String> more = List.of(hashes.toAbsolutePath().toString(), writes.name());
      out.println(NodeCommand.shellCommand(cluster, node, AuditedNode.class, more));
      return 0;
    }
  }
}
