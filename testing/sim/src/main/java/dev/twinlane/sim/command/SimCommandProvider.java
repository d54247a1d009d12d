package dev.twinlane.sim.command;

import dev.twinlane.admin.setup.CommandProvider;
import java.io.PrintStream;
import java.util.List;

/** Adds {@code sim}. */
public final class SimCommandProvider implements CommandProvider {
  @Override
  public List<Object> commands(PrintStream out) {
    return List.of(new SimCommand(out));
  }
}
