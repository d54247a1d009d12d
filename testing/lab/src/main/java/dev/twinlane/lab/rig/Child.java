package dev.twinlane.lab.rig;

import dev.twinlane.lab.child.Control;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One life of one process: its control input, its events, its log file and what it has used. */
final class Child {
  private final Process process;
  private final SignalShell signalShell;
  private final CompletableFuture<String> ended = new CompletableFuture<>();
  private volatile double cpuSeconds;
  private volatile long peakBytes;

  Child(ProcessBuilder command, Path log, SignalShell signalShell, Consumer<String> onEvent)
      throws IOException {
    this.signalShell = signalShell;
    Writer file =
        Files.newBufferedWriter(log, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    process = command.redirectErrorStream(true).start();
    signalShell.watch(process.pid(), true);
    Thread pump = new Thread(() -> pump(file, onEvent), "output-" + log.getFileName());
    pump.setDaemon(true);
    pump.start();
  }

  long pid() {
    return process.pid();
  }

  /** Completes once the process is gone and its events are delivered, with how it ended. */
  CompletableFuture<String> ended() {
    return ended;
  }

  /** Sends a message, and returns whether the process was there to take it. */
  boolean send(Control message) {
    try {
      message.writeTo(process.getOutputStream());
      return true;
    } catch (IOException gone) {
      return false;
    }
  }

  void setPaused(boolean paused) {
    signalShell.signal(paused ? "STOP" : "CONT", process.pid());
  }

  /** Sends SIGKILL. Unlike {@link Process#destroyForcibly}, it lets the last output be read. */
  void kill() {
    process.toHandle().destroyForcibly();
  }

  /** Brings the totals up to date, and returns the resident memory, or 0 if that is unknown. */
  synchronized long measure() {
    if (!process.isAlive()) {
      return 0;
    }
    Duration cpu = process.info().totalCpuDuration().orElse(Duration.ZERO);
    Map<String, Long> memory = Resources.memoryOf(process.pid());
    cpuSeconds = Math.max(cpuSeconds, (double) cpu.toMillis() / 1000);
    peakBytes = Math.max(peakBytes, memory.getOrDefault("VmHWM", 0L));
    return memory.getOrDefault("VmRSS", 0L);
  }

  double cpuSeconds() {
    return cpuSeconds;
  }

  long peakBytes() {
    return peakBytes;
  }

  private void pump(Writer file, Consumer<String> onEvent) {
    String last = "it said nothing";
    try (file;
        BufferedReader output = process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(Control.EVENT)) {
          onEvent.accept(line.substring(Control.EVENT.length()));
        } else {
          file.append(line).append('\n').flush();
          // The indented lines of a stack trace say less than the one above them.
          last = line.isBlank() || Character.isWhitespace(line.charAt(0)) ? last : line;
        }
      }
    } catch (IOException e) {
      last = "its log could not be kept: " + e.getMessage();
      kill();
    }
    int code = process.onExit().join().exitValue();
    try {
      signalShell.watch(process.pid(), false);
    } finally {
      ended.complete("exit code " + code + ": " + last);
    }
  }
}
