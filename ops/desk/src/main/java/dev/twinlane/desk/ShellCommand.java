package dev.twinlane.desk;

import dev.twinlane.host.OwnCores;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.server.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The shell command that starts a node or a desk. */
public final class ShellCommand {
  private ShellCommand() {}

  /** Returns a command that runs {@code main} as a node, given its cluster, its name and more. */
  public static String of(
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
    return words.stream().map(ShellCommand::quote).collect(Collectors.joining(" "));
  }

  /** Returns a word that a POSIX shell reads back as it is. */
  public static String quote(String word) {
    return word.matches("[\\w./:=+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
