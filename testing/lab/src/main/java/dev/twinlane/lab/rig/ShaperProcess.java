package dev.twinlane.lab.rig;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.HealthLog;
import dev.twinlane.lab.child.Control;
import dev.twinlane.lab.shaper.Hop;
import dev.twinlane.lab.shaper.Shaper;
import dev.twinlane.lab.shaper.ShaperPlan;
import dev.twinlane.lab.shaper.Trouble;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The lab's handle on the shaper's process. */
public final class ShaperProcess {
  public static final String NAME = HealthLog.SHAPER;
  private static final long ANSWER_TIMEOUT_S = 60;
  private static final String GONE = "gone";

  private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();
  private final Map<Hop, Trouble> troubles = new HashMap<>();
  private final Child child;
  private volatile boolean retired;

  /** Starts the process. Call {@link #awaitListening} before any other method. */
  ShaperProcess(
      ProcessBuilder command,
      ShaperPlan plan,
      Path log,
      SignalShell signalShell,
      Consumer<String> onLost)
      throws IOException {
    // The selector boxes a file descriptor for each event, which would be its only garbage.
    command.command().add(1, "-XX:AutoBoxCacheMax=65536");
    child = new Child(command, log, signalShell, answers::add);
    child.send(new Control.Start(plan));
    var unused =
        child
            .ended()
            .thenAccept(
                how -> {
                  answers.add(GONE);
                  if (!retired) {
                    onLost.accept("the shaper stopped by itself with " + how);
                  }
                });
  }

  /** Makes these the only hops in trouble, and returns once that holds. */
  public synchronized void set(Map<Hop, Trouble> wanted) throws InterruptedException {
    Set<Hop> hops = new HashSet<>(troubles.keySet());
    hops.addAll(wanted.keySet());
    hops.removeIf(hop -> Objects.equals(troubles.get(hop), wanted.get(hop)));
    if (!hops.isEmpty()) {
      List<Hop> changed = List.copyOf(hops);
      child.send(
          new Control.Troubles(
              changed, changed.stream().map(h -> wanted.getOrDefault(h, Trouble.NONE)).toList()));
      troubles.clear();
      troubles.putAll(wanted);
      awaitAnswer();
    }
  }

  /** Returns the lateness since the last call, unless the shaper is gone. */
  public synchronized Optional<Shaper.Lateness> takeLateness() throws InterruptedException {
    child.send(new Control.TakeLateness());
    return awaitAnswer()
        .map(line -> Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray())
        .map(figures -> new Shaper.Lateness(figures[0], figures[1], figures[2]));
  }

  /** Returns the bytes carried since the last call, by sender and then by receiver. */
  public synchronized Map<String, Map<String, Long>> takeTraffic() throws InterruptedException {
    child.send(new Control.TakeTraffic());
    Map<String, Map<String, Long>> bytes = new HashMap<>();
    for (Scanner words = new Scanner(awaitAnswer().orElse("")); words.hasNext(); ) {
      bytes
          .computeIfAbsent(words.next(), from -> new HashMap<>())
          .put(words.next(), words.nextLong());
    }
    return bytes;
  }

  long pid() {
    return child.pid();
  }

  Conditions.Usage usage() {
    child.measure();
    return new Conditions.Usage(child.cpuSeconds(), child.peakBytes());
  }

  void awaitListening() throws InterruptedException {
    awaitAnswer();
  }

  void retire() {
    retired = true;
    child.kill();
    child.ended().join();
  }

  private Optional<String> awaitAnswer() throws InterruptedException {
    String answer =
        child.ended().isDone() ? GONE : answers.poll(ANSWER_TIMEOUT_S, TimeUnit.SECONDS);
    if (answer == null) {
      child.kill();
    }
    return Optional.ofNullable(answer).filter(text -> !text.equals(GONE));
  }
}
