package dev.twinlane.server;

import dev.twinlane.feed.mold.Soup;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.Passwords;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The passwords of the venues' and the feeds' logins, as {@code LOGIN=password} lines in a log
 * node's directory. They stay out of {@code cluster.json}, which every node and user has. No error
 * quotes a line.
 */
public final class PasswordFile {
  static final String NAME = "venue-passwords";

  private PasswordFile() {}

  /**
   * Reads the file if there is one, and finds the client certificates beside it, or throws {@link
   * BadInputException}.
   */
  public static Passwords read(Path directory, ClusterConfig config, String node) {
    Set<String> glimpseLogins =
        IntStream.rangeClosed(0, config.topology().feeds().size())
            .mapToObj(config::itch)
            .flatMap(Optional::stream)
            .flatMap(feed -> Stream.of(feed.north(), feed.south()))
            .map(access -> access.glimpse().login())
            .filter(login -> !login.isEmpty() && Names.isLogNode(node))
            .collect(Collectors.toSet());
    return read(directory, config.venuesOf(node), glimpseLogins);
  }

  static Passwords read(Path directory, List<FixSettings> venues, Set<String> glimpseLogins) {
    Map<String, String> identities = new HashMap<>();
    for (FixSettings venue : venues) {
      Path file = directory.resolve(certificateName(venue.name()));
      if (Files.exists(file)) {
        if (!venue.tls()) {
          throw new BadInputException(file + " is a client certificate, which needs tls = true");
        }
        identities.put(venue.name(), file.toString());
      }
    }
    return new Secrets(passwords(directory, venues, glimpseLogins), identities);
  }

  /** Returns the name of the file that holds the client certificate for a venue. */
  public static String certificateName(String venue) {
    return "venue-" + venue + ".pem";
  }

  private record Secrets(Passwords passwords, Map<String, String> identities) implements Passwords {
    @Override
    public Optional<String> of(String login) {
      return passwords.of(login);
    }

    @Override
    public String identityFile(String venue) {
      return identities.getOrDefault(venue, "");
    }
  }

  private static Passwords passwords(
      Path directory, List<FixSettings> venues, Set<String> glimpseLogins) {
    Path file = directory.resolve(NAME);
    if ((venues.isEmpty() && glimpseLogins.isEmpty()) || Files.notExists(file)) {
      return Passwords.NONE;
    }
    List<String> lines;
    try {
      lines = Files.readString(file).replaceFirst("^\uFEFF", "").lines().toList();
    } catch (IOException e) {
      throw new BadInputException("cannot read " + file + " as UTF-8: " + Failures.reason(e));
    }
    Map<String, String> passwords = new HashMap<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String[] parts = line.split("\\s*=\\s*", 2);
      String place = file + ":" + (i + 1) + ": ";
      boolean glimpse = glimpseLogins.contains(parts[0]);
      if (!glimpse && venues.stream().noneMatch(one -> one.allLogins().contains(parts[0]))) {
        String names =
            Stream.concat(
                    venues.stream().map(FixSettings::name),
                    glimpseLogins.stream().limit(1).map(any -> "GLIMPSE"))
                .collect(Collectors.joining(" or "));
        throw new BadInputException(place + "a line starts with a login of " + names);
      } else if (parts.length < 2 || !parts[1].matches("[ -~]+")) {
        throw new BadInputException(place + "write LOGIN=password, in printable ASCII");
      } else if (glimpse && parts[1].length() > Soup.MOST_PASSWORD_CHARACTERS) {
        throw new BadInputException(
            place
                + "GLIMPSE takes passwords of up to "
                + Soup.MOST_PASSWORD_CHARACTERS
                + " characters");
      } else if (passwords.put(parts[0], parts[1]) != null) {
        throw new BadInputException(place + parts[0] + " is listed twice");
      }
    }
    return login -> Optional.ofNullable(passwords.get(login));
  }
}
