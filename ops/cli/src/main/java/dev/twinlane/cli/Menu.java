package dev.twinlane.cli;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/**
 * The subcommands, under headings. Reading all their options would take longer than most take to
 * run.
 */
final class Menu {
  private final Map<String, List<Object>> sections = new LinkedHashMap<>();
  private final Map<String, Object> byName = new HashMap<>();

  /** Makes commands only when the arguments name none of the others. */
  interface Deferred {
    List<Object> create();
  }

  /**
   * Adds commands under a heading. Each is annotated with {@link Command}, or is {@link Deferred}.
   */
  Menu section(String heading, Object... commands) {
    sections.put(heading, List.of(commands));
    for (Object command : commands) {
      if (!(command instanceof Deferred)) {
        byName.put(command.getClass().getAnnotation(Command.class).name(), command);
      }
    }
    return this;
  }

  /** Returns a command line with the subcommand that the arguments name, or else with all. */
  CommandLine build(Object root, String... arguments) {
    CommandLine commands = new CommandLine(root);
    Object named = arguments.length == 0 ? null : byName.get(arguments[0]);
    if (named != null) {
      return commands.addSubcommand(named);
    }
    Map<String, String> headings = new HashMap<>();
    sections.forEach(
        (heading, members) -> {
          for (Object member : members) {
            for (Object command :
                member instanceof Deferred later ? later.create() : List.of(member)) {
              CommandLine line =
                  command instanceof CommandLine made ? made : new CommandLine(command);
              commands.addSubcommand(line);
              headings.put(line.getCommandName(), heading);
            }
          }
        });
    commands.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    commands
        .getHelpSectionMap()
        .put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, help -> list(help, headings));
    return commands;
  }

  private String list(Help help, Map<String, String> headings) {
    StringBuilder text = new StringBuilder();
    for (String heading : sections.keySet()) {
      Map<String, Help> members = new LinkedHashMap<>(help.subcommands());
      members.keySet().removeIf(name -> !heading.equals(headings.get(name)));
      text.append(help.createHeading("%n%s:%n", heading)).append(help.commandList(members));
    }
    return text.toString();
  }
}
