package dev.twinlane.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option by which a node's lanes get cores of their own. */
public final class CoresOption {
  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "N",
      description = "Cores for the node's lanes to have to themselves, one a lane, in order.")
  public List<Integer> cores = new ArrayList<>();
}
