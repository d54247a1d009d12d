package dev.twinlane.node.admin;

import dev.twinlane.io.Background;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.wire.Entry.Halt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.agrona.collections.LongHashSet;

/**
 * The halts that one lane of a node obeys and has not yet seen in the log. They are kept on its
 * disk, and only the log can take one away.
 */
public final class PendingHalts {
  public static final String FILE = "halts";
  private static final int MOST = 4096;
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);
  private static final Pattern OPERATOR = Pattern.compile("\\P{C}{1,64}");
  private static final int REASON_LENGTH = 120;

  record Stored(List<Halt> halts) {}

  private final Environment environment;
  private final Background background;
  private final List<Halt> pending = new ArrayList<>();
  private final LongHashSet logged = new LongHashSet();

  public PendingHalts(Environment environment) {
    this.environment = environment;
    background = environment.background("halts");
    try {
      Optional<byte[]> stored = SmallFiles.read(environment.disk(), FILE);
      stored.ifPresent(bytes -> pending.addAll(CODEC.fromBytes(bytes).halts()));
      if (stored.isEmpty() && environment.disk().exists(FILE)) {
        environment.alarm("its file of halts is damaged; those that other nodes hold still stand");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the halts that a lane of a node had latched, by a copy of its directory, or nothing if
   * the file is damaged.
   */
  public static Optional<List<Halt>> storedOn(Disk disk) throws IOException {
    return SmallFiles.read(disk, FILE).map(bytes -> CODEC.fromBytes(bytes).halts());
  }

  /** Throws {@link BadInputException} unless a halt's texts are fit for the log. */
  public static void check(Halt halt) {
    if (halt.operator().isBlank() || !OPERATOR.matcher(halt.operator()).matches()) {
      throw new BadInputException(
          "a halt needs its operator's name, of up to 64 printable characters");
    }
    if (!fitReason(halt.reason()).equals(halt.reason())) {
      throw new BadInputException(
          "a halt's reason has up to " + REASON_LENGTH + " printable characters");
    }
  }

  /** Returns as much of any text as the log takes for a halt's reason. */
  public static String fitReason(String text) {
    String line = text.replaceAll("\\p{C}+", " ");
    return line.codePointCount(0, line.length()) <= REASON_LENGTH
        ? line
        : line.substring(0, line.offsetByCodePoints(0, REASON_LENGTH - 3)) + "...";
  }

  /** Returns the halts, oldest first. The list is live. */
  public List<Halt> pending() {
    return pending;
  }

  public boolean isLogged(Halt halt) {
    return isLogged(halt.id());
  }

  public boolean isLogged(long id) {
    return logged.contains(id);
  }

  /** Returns whether it would refuse another halt of a single strategy. */
  public boolean full() {
    return pending.size() >= MOST;
  }

  /** Takes up a halt in memory, and returns whether it is new. */
  public boolean add(Halt halt) {
    if (isLogged(halt) || pending.contains(halt)) {
      return false;
    }
    if (full() && !halt.strategy().equals(Halt.ALL)) {
      throw new BadInputException(MOST + " halts already wait for the log; halt all instead");
    }
    pending.add(halt);
    return true;
  }

  /** Learns of more halts that the log holds, and returns whether it let go of any. */
  public boolean onLogged(List<Long> ids) {
    logged.addAll(ids);
    boolean any = pending.removeIf(this::isLogged);
    if (any) {
      save(problem -> {});
    }
    return any;
  }

  /** Writes the halts down, then tells {@code done} why that failed, or the empty string. */
  public void save(Consumer<String> done) {
    byte[] bytes = CODEC.toBytes(new Stored(pending));
    Disk disk = environment.disk();
    background.submit(
        () -> {
          try {
            SmallFiles.write(disk, FILE, bytes);
            return "";
          } catch (IOException e) {
            // Stopping the process would lose the halt altogether.
            return "it cannot write its halts to disk: " + e.getMessage();
          }
        },
        problem -> {
          if (!problem.isEmpty()) {
            environment.alarm(problem);
          }
          done.accept(problem);
        });
  }
}
