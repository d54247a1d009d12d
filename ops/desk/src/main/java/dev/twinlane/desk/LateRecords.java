package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.host.Failures;
import dev.twinlane.host.WholeFiles;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Logs the records of actions as soon as their lanes have leaders, which may be long after them.
 * Each waits in a file meanwhile, for the next desk or command that uses the same directory.
 */
final class LateRecords {
  private static final Duration AWAITED = Duration.ofSeconds(3);
  private static final Duration TRIED = Duration.ofDays(7);
  private static final String SUFFIX = ".record";

  private final Operator operator;
  private final Path directory;
  private final Consumer<String> alarm;
  private final CompletableFuture<Boolean> resumed;

  /** Starts to log the records that were left in {@code data}. */
  LateRecords(Operator operator, Path data, Consumer<String> alarm) {
    this.operator = operator;
    this.directory = data.resolve("unlogged");
    this.alarm = alarm;
    resumed = CompletableFuture.supplyAsync(this::resume, LateRecords::start);
  }

  /** Returns whether it was logged within a few seconds. If not, the desk goes on trying. */
  boolean log(int lane, AuditEntry record) {
    Path file = directory.resolve(UUID.randomUUID() + SUFFIX);
    CompletableFuture<Boolean> logging =
        CompletableFuture.supplyAsync(
            () -> {
              save(lane, record, file);
              return commit(lane, record, file);
            },
            LateRecords::start);
    try {
      CompletableFuture.allOf(logging, resumed).get(AWAITED.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException notYet) {
      // The files stay.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return logging.getNow(false);
  }

  private void save(int lane, AuditEntry record, Path file) {
    try {
      String text = lane + " " + HexFormat.of().formatHex(Entry.CODEC.toBytes(record));
      WholeFiles.replace(file, text, "rw-------");
    } catch (IOException e) {
      alarm.accept("a record for the audit trail waits only in memory: " + Failures.reason(e));
    }
  }

  private boolean resume() {
    if (!Files.isDirectory(directory)) {
      return true;
    }
    boolean all = true;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        all &= resume(file);
      }
    } catch (IOException e) {
      alarm.accept("cannot list " + directory + ": " + Failures.reason(e));
      return false;
    }
    return all;
  }

  private boolean resume(Path file) {
    try {
      String[] words = Files.readString(file).strip().split(" ", 2);
      Entry record = Entry.CODEC.fromBytes(HexFormat.of().parseHex(words[1]));
      return commit(Integer.parseInt(words[0]), record, file);
    } catch (NoSuchFileException loggedByAnother) {
      return true;
    } catch (IOException | RuntimeException e) {
      alarm.accept("cannot read the record in " + file + ": " + Failures.reason(e));
      return false;
    }
  }

  private boolean commit(int lane, Entry record, Path file) {
    try {
      operator.command(lane, List.of(record), TRIED);
      Files.deleteIfExists(file);
      return true;
    } catch (IOException | RuntimeException leftForTheNext) {
      return false;
    }
  }

  private static void start(Runnable job) {
    Thread thread = new Thread(job, "late-record");
    thread.setDaemon(true);
    thread.start();
  }
}
