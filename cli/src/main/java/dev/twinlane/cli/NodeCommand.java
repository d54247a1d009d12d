package dev.twinlane.cli;

import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Decorators;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.server.NodeProcess;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one node. */
@Command(name = "node", description = "Runs one node in the foreground, until it is killed.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  Path cluster = Path.of("");

  @Parameters(
      paramLabel = "NAME",
      description = "Such as north.log, south.worker1, witness or exchange.")
  String node = "";

  @Option(
      names = "--print-command",
      description = "Prints the node's shell command, and runs nothing.")
  boolean printCommand;

  private final PrintStream out;

  NodeCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() {
    ClusterConfig config = ClusterFiles.read(cluster);
    config.checkRunnable(node);
    if (!printCommand) {
      NodeProcess.run(cluster, node, Decorators.NONE);
    }
    List<String> words = new ArrayList<>(List.of("env"));
    NodeJvm.environment(node).forEach((name, value) -> words.add(name + "=" + value));
    List<String> arguments = List.of(cluster.toAbsolutePath().toString(), node);
    words.addAll(NodeJvm.command(config.topology(), node, NodeProcess.class, arguments));
    out.println(words.stream().map(NodeCommand::quote).collect(Collectors.joining(" ")));
    return 0;
  }

  /** Returns a word that a POSIX shell reads back as it is. */
  static String quote(String word) {
    return word.matches("[\\w./:=+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
