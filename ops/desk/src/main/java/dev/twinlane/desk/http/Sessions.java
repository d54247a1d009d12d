package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Users;
import dev.twinlane.host.Failures;
import dev.twinlane.host.Watchdog;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * The browsers that have signed in at one desk. They are kept on its disk, by the hash of their
 * tokens, so that a restart of the desk signs nobody out in the middle of an incident.
 */
public final class Sessions {
  static final Duration LIFE = Duration.ofHours(24);
  private static final String FILE = "sessions.json";
  private static final int MOST_A_USER = 32;

  /** {@code user} holds the secret's hash, so a session ends when the secret is revoked. */
  record Session(String sha256, Users.User user, long endMs) {}

  record Stored(List<Session> sessions) {}

  private final Path file;
  private final Watchdog watchdog;
  private final Consumer<String> alarm;
  private final List<Session> sessions = new CopyOnWriteArrayList<>();

  public Sessions(Path directory, Consumer<String> alarm) {
    file = directory.resolve(FILE);
    watchdog = Watchdog.strict(directory.toString(), ActionLog.DISK_PATIENCE);
    this.alarm = alarm;
    try {
      sessions.addAll(Files.exists(file) ? Json.read(file, Stored.class).sessions : List.of());
    } catch (BadInputException damaged) {
      alarm.accept("everybody must sign in again: " + Failures.reason(damaged));
    }
  }

  /** Returns the token of a new session. */
  synchronized String open(Users.User user) {
    String token = Users.draw(user.name()).secret();
    long nowMs = System.currentTimeMillis();
    sessions.removeIf(session -> session.endMs < nowMs);
    List<Session> own = sessions.stream().filter(session -> session.user.equals(user)).toList();
    if (own.size() >= MOST_A_USER) {
      sessions.remove(own.get(0));
    }
    sessions.add(new Session(Users.hash(token), user, nowMs + LIFE.toMillis()));
    save();
    return token;
  }

  Optional<Users.User> find(String token) {
    String sha256 = Users.hash(token);
    return sessions.stream()
        .filter(one -> one.sha256.equals(sha256) && one.endMs >= System.currentTimeMillis())
        .map(Session::user)
        .findAny();
  }

  synchronized void close(String token) {
    if (sessions.removeIf(session -> session.sha256.equals(Users.hash(token)))) {
      save();
    }
  }

  /** A full or hung disk must not keep an operator from the halt button. */
  private void save() {
    try {
      String text = Json.write(new Stored(sessions));
      watchdog.run(() -> WholeFiles.replace(file, text, "rw-------"));
    } catch (IOException e) {
      alarm.accept("sign-ins and sign-outs hold only until it restarts: " + Failures.reason(e));
    }
  }
}
