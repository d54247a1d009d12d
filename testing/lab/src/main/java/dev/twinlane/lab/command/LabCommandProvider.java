package dev.twinlane.lab.command;

import dev.twinlane.admin.setup.CommandProvider;
import java.io.PrintStream;
import java.util.List;
import picocli.CommandLine;

/** Adds {@code demo} and {@code lab}. */
public final class LabCommandProvider implements CommandProvider {
  @Override
  public List<Object> commands(PrintStream out) {
    return List.of(
        new LabCommands.Demo(out),
        new CommandLine(new LabCommands(out))
            .addSubcommand(new VenueCommand(out))
            .addSubcommand(new AuditCommand(out))
            .addSubcommand(new AuditCommand.Node(out)));
  }
}
