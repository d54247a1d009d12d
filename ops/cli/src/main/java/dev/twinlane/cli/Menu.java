package dev.twinlane.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The subcommands. Reading all their options would take longer than most take to run. */
final class Menu {
  private final List<Supplier<Object>> all = new ArrayList<>();
  private final Map<String, Object> byName = new HashMap<>();

  Menu addSubcommand(Object command) {
    all.add(() -> command);
    byName.put(command.getClass().getAnnotation(Command.class).name(), command);
    return this;
  }

  Menu addGroup(Supplier<CommandLine> group) {
    all.add(group::get);
    return this;
  }

  /** Returns a command line with the subcommand that the arguments name, or else with all. */
  CommandLine build(Object root, String... arguments) {
    CommandLine commands = new CommandLine(root);
    Object named = arguments.length == 0 ? null : byName.get(arguments[0]);
    if (named != null) {
      return commands.addSubcommand(named);
    }
    all.forEach(command -> commands.addSubcommand(command.get()));
    return commands;
  }
}
