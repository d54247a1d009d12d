package dev.twinlane.lab;

import dev.twinlane.lab.faults.Injector;
import dev.twinlane.lab.faults.Timeline;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tells the user what is happening, and remembers the first failure. Any thread may call it. */
final class Console implements Injector.Listener {
  private final PrintStream out;
  private final AtomicReference<String> failure = new AtomicReference<>("");
  private volatile @Nullable Timeline timeline;
  private volatile boolean muted;

  Console(PrintStream out) {
    this.out = out;
  }

  /** Stamps later progress with the time since the open. */
  void countFrom(Timeline open) {
    timeline = open;
  }

  void mute() {
    muted = true;
  }

  void print(String line) {
    if (!muted) {
      out.println(line);
    }
  }

  void progress(String line) {
    Timeline clock = timeline;
    print(
        clock == null
            ? line
            : String.format(Locale.ROOT, "%6.1fs  %s", (double) clock.nowNs() / 1e9, line));
  }

  @Override
  public void say(String line) {
    progress(">>> " + line);
  }

  @Override
  public void fail(String reason) {
    failure.compareAndSet("", reason);
    progress("!!! " + reason);
  }

  /** Returns the first failure, or nothing. */
  String failure() {
    return Objects.requireNonNull(failure.get());
  }
}
