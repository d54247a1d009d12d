package dev.twinlane.cli;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.setup.Setup;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that say who may use the desks. */
@Command(
    name = "user",
    description = "Adds, lists and revokes the users of the API and the dashboard.")
final class UserCommands {
  private final PrintStream out;
  private final PrintStream err;

  UserCommands(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  @Command(
      name = "add",
      description = "Adds a user, and prints NAME:SECRET once. Only a hash is kept.")
  int add(
      @Mixin ClusterOption cluster,
      @Mixin Author author,
      @Parameters(paramLabel = "NAME", description = "The user's name.") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "viewer, risk, operator or publisher.")
          Users.Role role,
      @Option(
              names = "--strategies",
              split = ",",
              paramLabel = "PATTERN",
              description = "Those to which a publisher may send signals, such as 'book-*'.")
          @Nullable List<String> patterns)
      throws IOException {
    List<String> strategies =
        patterns == null ? List.of() : patterns.stream().map(String::strip).toList();
    Credentials credentials = Users.draw(name);
    change(
        cluster.directory,
        author,
        "user add",
        name + " --role " + describe(role, strategies),
        users -> users.with(credentials, role, strategies));
    out.println(credentials.text());
    return 0;
  }

  @Command(name = "revoke", description = "Removes a user.")
  int revoke(
      @Mixin ClusterOption cluster,
      @Mixin Author author,
      @Parameters(paramLabel = "NAME", description = "The user's name.") String name)
      throws IOException {
    change(cluster.directory, author, "user revoke", name, users -> users.without(name));
    out.println(name + " is revoked.");
    return 0;
  }

  @Command(name = "list", description = "Lists the users and their roles.")
  int list(@Mixin ClusterOption cluster) {
    ClusterFiles.read(cluster.directory);
    TextTable table = new TextTable("user", "role");
    Users.read(cluster.directory)
        .users()
        .forEach(user -> table.add(user.name(), describe(user.role(), user.strategies())));
    table.lines().forEach(out::println);
    return 0;
  }

  private static String describe(Users.Role role, List<String> strategies) {
    return role.label() + (strategies.isEmpty() ? "" : " to " + String.join(",", strategies));
  }

  /** Two commands at once take turns, or one could bring back whom the other revokes. */
  private void change(
      Path directory, Author author, String action, String request, UnaryOperator<Users> change)
      throws IOException {
    ClusterConfig config = ClusterFiles.read(directory);
    try (FileChannel turn =
        FileChannel.open(
            directory.resolve(Users.LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      turn.lock();
      Users next = change.apply(Users.read(directory));
      author.record(
          directory,
          action,
          request,
          () -> {
            new Setup(directory).writeUsers(next);
            return 0;
          });
    }
    for (String desk : config.desks().keySet()) {
      Path copy = Setup.nodeDirectory(directory, desk).resolve(Users.FILE);
      if (Files.exists(copy)) {
        err.println(
            "Copy %s to %s, unless %s reads it where it is."
                .formatted(copy, config.host(desk), desk));
      }
    }
  }
}
