package dev.twinlane.desk.http;

import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Failures;
import dev.twinlane.host.Watchdog;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Who asked for which action, and what came of it. Each action has two lines in {@code
 * actions.jsonl}: one synced before it starts, and one after it ends. Several processes may share
 * the file.
 */
public final class ActionLog {
  public static final String FILE = "actions.jsonl";
  public static final String STARTED = "started";

  /** An action was not even started. Another desk may do it. */
  static final class Unrecorded extends IOException {
    private static final long serialVersionUID = 1;

    Unrecorded(IOException cause) {
      super("not done, since it cannot be recorded: " + Failures.reason(cause), cause);
    }
  }

  /** How long an urgent action's answer waits for its record. */
  private static final long PATIENCE_MS = 1000;

  /** How long a desk's disk may be silent before it counts as failed. */
  static final Duration DISK_PATIENCE = Duration.ofSeconds(5);

  /**
   * What bad news of an action means. Any other has then taken effect, with something left to see
   * to.
   */
  private static final Map<String, String> AT_BAD_NEWS =
      Map.of("flatten", "failed", "order", "failed", "cancel", "failed", "halt", "unconfirmed");

  private static final long REFUSAL_GAP_NS = 60_000_000_000L;

  private static final int MAX_DETAIL_CHARS = 1000;

  /**
   * One action.
   *
   * @param time when it was asked for, in UTC by the desk's clock
   * @param request the body, as it was sent
   * @param outcome "started" (not ended, or cut short), "done", "unconfirmed", "refused" or
   *     "failed"
   * @param detail the answer, or why there was none
   */
  public record Action(
      String id,
      String time,
      String desk,
      String user,
      String action,
      String request,
      String outcome,
      String detail) {
    /** The file keeps a request whole, but a listing must have room for a thousand. */
    Action shortened() {
      String start =
          request.length() <= MAX_DETAIL_CHARS
              ? request
              : request.substring(0, MAX_DETAIL_CHARS) + "... (the whole is in " + FILE + ")";
      return new Action(id, time, desk, user, action, start, outcome, detail);
    }

    Action ended(String how, String text) {
      String kept = text.substring(0, Math.min(text.length(), MAX_DETAIL_CHARS));
      return new Action(id, time, desk, user, action, request, how, kept);
    }
  }

  /** What a user asks for. */
  public record Wish(String user, String action, String request, boolean urgent) {}

  /** What is done about it. */
  public interface Deed<T> {
    T run() throws IOException;
  }

  private final Path directory;
  private final Watchdog watchdog;
  private final String desk;
  private final Consumer<String> alarm;
  private final Map<String, Long> refusedNs = new ConcurrentHashMap<>();

  public ActionLog(Path directory, String desk, Consumer<String> alarm) {
    this.directory = directory;
    watchdog = Watchdog.strict(directory.toString(), DISK_PATIENCE);
    this.desk = desk;
    this.alarm = alarm;
  }

  /**
   * Returns the last actions, the newest first. One caller reads at a time, as a line can be large.
   */
  public synchronized List<Action> last(int count) throws IOException {
    Map<String, Action> actions = new LinkedHashMap<>();
    Path file = directory.resolve(FILE);
    // A line that a crash cut short may end within a character, so bytes are read as they are.
    try (Stream<String> lines =
        Files.exists(file) ? Files.lines(file, StandardCharsets.ISO_8859_1) : Stream.empty()) {
      lines
          .flatMap(ActionLog::parse)
          .forEach(
              action -> {
                actions.put(action.id, action.shortened());
                if (actions.size() > count) {
                  actions.remove(actions.keySet().iterator().next());
                }
              });
    }
    List<Action> newestFirst = new ArrayList<>(actions.values());
    Collections.reverse(newestFirst);
    return newestFirst;
  }

  /**
   * Does a deed between its two records. Unless it is urgent, a deed that cannot be recorded is not
   * done.
   */
  public <T> T record(Wish wish, Deed<T> deed, Function<T, String> detail) throws IOException {
    Action asked = begin(wish);
    CompletableFuture<Void> started = CompletableFuture.completedFuture(null);
    if (wish.urgent) {
      started = CompletableFuture.runAsync(() -> appendOrAlarm(asked), ActionLog::spawn);
    } else {
      try {
        append(asked);
      } catch (IOException e) {
        throw new Unrecorded(e);
      }
    }
    try {
      T result = deed.run();
      boolean bad = result instanceof Response answer && !answer.good();
      String outcome = bad ? AT_BAD_NEWS.getOrDefault(wish.action, "done") : "done";
      end(started, asked.ended(outcome, detail.apply(result)));
      return result;
    } catch (IOException | RuntimeException e) {
      boolean refused = e instanceof BadInputException || e instanceof Refusal;
      end(started, asked.ended(refused ? "refused" : "failed", String.valueOf(e.getMessage())));
      throw e;
    }
  }

  /**
   * Records that a user may not do an action, and does not wait for that. That user's further
   * refusals within a minute are left out, so that they cannot crowd out the rest.
   */
  void recordRefusal(String user, String action, String why) {
    Wish wish = new Wish(user, action, "", false);
    long nowNs = System.nanoTime();
    refusedNs.values().removeIf(thenNs -> nowNs - thenNs > REFUSAL_GAP_NS);
    if (refusedNs.putIfAbsent(user, nowNs) == null) {
      Action refused = begin(wish).ended("refused", why);
      spawn(() -> appendOrAlarm(refused));
    }
  }

  private Action begin(Wish wish) {
    String now = TextTable.time(System.currentTimeMillis());
    return new Action(
        UUID.randomUUID().toString(), now, desk, wish.user, wish.action, wish.request, STARTED, "");
  }

  /** The timeout completes a copy, since a stage that is already complete would never run. */
  private void end(CompletableFuture<Void> started, Action ended) {
    started
        .thenRunAsync(() -> appendOrAlarm(ended), ActionLog::spawn)
        .copy()
        .completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private static void spawn(Runnable job) {
    new Thread(job, "actions").start();
  }

  private void appendOrAlarm(Action action) {
    try {
      append(action);
    } catch (IOException e) {
      alarm.accept("cannot record " + action + ": " + Failures.reason(e));
    }
  }

  private void append(Action action) throws IOException {
    watchdog.run(() -> write(action));
  }

  /** A line starts with its break, so that one cut short cannot spoil the next. */
  private void write(Action action) throws IOException {
    DirectoryDisk disk = new DirectoryDisk(directory);
    String line = "\n" + new String(Json.compact(action), StandardCharsets.UTF_8);
    try (FileChannel file =
        FileChannel.open(
            directory.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (ByteBuffer bytes = StandardCharsets.UTF_8.encode(line); bytes.hasRemaining(); ) {
        file.write(bytes);
      }
      file.force(false);
    }
    disk.sync();
  }

  private static Stream<Action> parse(String line) {
    try {
      return Stream.of(Json.parse(line.getBytes(StandardCharsets.ISO_8859_1), Action.class));
    } catch (BadInputException cutShort) {
      return Stream.empty();
    }
  }
}
