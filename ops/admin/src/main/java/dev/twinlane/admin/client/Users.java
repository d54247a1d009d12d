package dev.twinlane.admin.client;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.OptBoolean;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import dev.twinlane.wire.NamePatterns;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Who may use the desks, as {@code users.json} has it. Nobody chooses a secret: each is 160 random
 * bits, so one round of SHA-256 is enough to keep it from whoever reads the file.
 */
public record Users(List<User> users) {
  public static final String FILE = "users.json";
  public static final String LOCK = ".users.lock";
  public static final String FIRST = "admin";

  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}");
  private static final int SECRET_BYTES = 20;

  /**
   * What a user may do: look, also set limits and stop trading, do anything, or only publish
   * signals.
   */
  public enum Role {
    @JsonProperty("viewer")
    VIEWER,
    @JsonProperty("risk")
    RISK,
    @JsonProperty("operator")
    OPERATOR,
    @JsonProperty("publisher")
    PUBLISHER;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One user. {@code sha256} is the secret's, in hex. {@code strategies} are a publisher's names or
   * patterns.
   */
  public record User(String name, Role role, String sha256, List<String> strategies) {
    public User(String name, Role role, String sha256) {
      this(name, role, sha256, List.of());
    }

    /** The file lacks the key for other roles, so that an earlier release can read it. */
    @Override
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @JacksonInject(value = Json.EMPTY_LIST, useInput = OptBoolean.TRUE)
    public List<String> strategies() {
      return strategies;
    }

    public boolean mayPublishTo(String strategy) {
      return role == Role.OPERATOR
          || strategies.stream().anyMatch(pattern -> NamePatterns.matches(strategy, pattern));
    }

    public User {
      Objects.requireNonNull(role);
      strategies = List.copyOf(strategies);
      if (strategies.isEmpty() == (role == Role.PUBLISHER)
          || strategies.stream().anyMatch(String::isBlank)) {
        throw new BadInputException("a publisher needs --strategies, and no other role takes them");
      }
      if (!NAME.matcher(name).matches()) {
        throw new BadInputException(
            "a user's name is up to 64 letters, digits and . _ @ -, and starts with a letter or digit");
      } else if (!sha256.matches("[0-9a-f]{64}")) {
        throw new BadInputException("the hash of " + name + " is not 64 hex digits");
      }
    }
  }

  public Users {
    users = List.copyOf(users);
    Set<String> names = new HashSet<>();
    for (User user : users) {
      if (!names.add(user.name)) {
        throw new BadInputException("there is already a user named " + user.name);
      }
    }
  }

  /** Makes a cluster's first user, an operator, and saves the credentials beside the list. */
  public static void create(Path directory) throws IOException {
    Credentials first = draw(FIRST);
    first.write(directory.resolve(Credentials.FILE));
    new Users(List.of()).with(first, Role.OPERATOR).write(directory);
  }

  /** Returns an operator who is on no list, and whom no secret fits. */
  public static User operator(String name) {
    return new User(name, Role.OPERATOR, "0".repeat(64));
  }

  public static Credentials draw(String name) {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return new Credentials(name, HexFormat.of().formatHex(secret));
  }

  /** Reads a directory's users, or throws {@link BadInputException}. */
  public static Users read(Path directory) {
    return Json.read(directory.resolve(FILE), Users.class);
  }

  public void write(Path directory) throws IOException {
    WholeFiles.replace(directory.resolve(FILE), Json.write(this), "rw-r--r--");
  }

  public Users with(Credentials credentials, Role role) {
    return with(credentials, role, List.of());
  }

  public Users with(Credentials credentials, Role role, List<String> strategies) {
    User added = new User(credentials.name(), role, hash(credentials.secret()), strategies);
    return new Users(Stream.concat(users.stream(), Stream.of(added)).toList());
  }

  public Users without(String name) {
    List<User> rest = users.stream().filter(user -> !user.name.equals(name)).toList();
    if (rest.size() == users.size()) {
      throw new BadInputException("no user is named " + name);
    }
    return new Users(rest);
  }

  /** Returns whose these are. It takes as long whichever part of them is wrong. */
  public Optional<User> authenticate(Credentials credentials) {
    byte[] given = bytes(hash(credentials.secret()) + credentials.name());
    User found = null;
    for (User user : users) {
      if (MessageDigest.isEqual(given, bytes(user.sha256 + user.name))) {
        found = user;
      }
    }
    return Optional.ofNullable(found);
  }

  /** Returns a secret's SHA-256, in hex. */
  public static String hash(String secret) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes(secret)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
