package dev.twinlane.cli;

import dev.twinlane.desk.DeskServer;
import dev.twinlane.desk.ShellCommand;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Decorators;
import dev.twinlane.server.NodeProcess;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

  /**
   * Own cores took p50 / p99 from 4.2 / 10 to 66 ms down to 3.19 / 6.17 on one machine, and p50
   * from 2.89 to 2.70 ms on another, in one run each. It is off because a lane then spins, which
   * starves whatever shares its core. Turn it on where each lane can have a core that nothing else
   * uses. See journal/own-cores.md.
   */
  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "N",
      description = "Cores for the node's lanes to have to themselves, one a lane, in order.")
  List<Integer> cores = new ArrayList<>();

  private final PrintStream out;

  NodeCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() {
    if (!printCommand) {
      ClusterFiles.read(cluster.directory).checkRunnable(node);
      if (!cores.isEmpty()) {
        throw new BadInputException("--cores needs the twinlane script, or --print-command");
      }
      if (Names.isDesk(node)) {
        DeskServer.main(new String[] {cluster.directory.toString(), node});
      }
      NodeProcess.run(cluster.directory, node, Decorators.NONE);
    }
    out.println(ShellCommand.of(cluster.directory, node, NodeProcess.class, List.of(), cores));
    return 0;
  }
}
