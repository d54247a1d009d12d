package dev.twinlane.cli;

import dev.twinlane.desk.DeskServer;
import dev.twinlane.host.OwnCores;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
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
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one node. */
@Command(name = "node", description = "Runs one node in the foreground, until it is killed.")
public final class NodeCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Parameters(
      paramLabel = "NAME",
      description = "Such as north.log, south.worker1, south.desk, witness or exchange.")
  String node = "";

  @Option(
      names = "--print-command",
      description = "Prints the node's shell command, and runs nothing.")
  boolean printCommand;

  @Mixin CoresOption own = new CoresOption();

  private final PrintStream out;

  NodeCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() {
    if (!printCommand) {
      ClusterFiles.read(cluster.directory).checkRunnable(node);
      if (!own.cores.isEmpty()) {
        throw new BadInputException("--cores needs the twinlane script, or --print-command");
      }
      if (Names.isDesk(node)) {
        DeskServer.main(new String[] {cluster.directory.toString(), node});
      }
      NodeProcess.run(cluster.directory, node, Decorators.NONE);
    }
    out.println(shellCommand(cluster.directory, node, NodeProcess.class, List.of(), own.cores));
    return 0;
  }

  /** Returns a command that runs {@code main} as a node, given its cluster, its name and more. */
  public static String shellCommand(
      Path cluster, String node, Class<?> main, List<String> more, List<Integer> cores) {
    ClusterConfig config = ClusterFiles.read(cluster);
    config.checkRunnable(node);
    List<String> words = new ArrayList<>(List.of("env"));
    NodeJvm.environment(node).forEach((name, value) -> words.add(name + "=" + value));
    List<String> arguments = new ArrayList<>(List.of(cluster.toAbsolutePath().toString(), node));
    arguments.addAll(more);
    // The launcher names the jar that holds a node and nothing else.
    boolean plainNode =
        main == NodeProcess.class && !Names.isDesk(node) && !node.equals(Names.EXCHANGE);
    String classPath =
        plainNode
            ? System.getProperty("twinlane.nodeJar", NodeJvm.classPath())
            : NodeJvm.classPath();
    List<String> command =
        NodeJvm.command(
            config.topology(),
            node,
            classPath,
            Names.isDesk(node) ? DeskServer.class : main,
            arguments);
    if (!cores.isEmpty() && Names.isDesk(node)) {
      throw new BadInputException("a desk has no lane to give a core to");
    } else if (!cores.isEmpty()) {
      command.add(1, OwnCores.option(ClusterConfig.endpointsOf(config.topology(), node), cores));
    }
    words.addAll(command);
    return words.stream().map(NodeCommand::quote).collect(Collectors.joining(" "));
  }

  /** Returns a word that a POSIX shell reads back as it is. */
  static String quote(String word) {
    return word.matches("[\\w./:=+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
