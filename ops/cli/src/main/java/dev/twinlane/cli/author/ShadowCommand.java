package dev.twinlane.cli.author;

import dev.twinlane.cli.Ranges;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.replay.Candidate;
import dev.twinlane.replay.Comparison;
import dev.twinlane.replay.LiveShadow;
import dev.twinlane.replay.StrategyReplay;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a new jar beside a live strategy, until it is stopped. */
@Command(
    name = "shadow",
    sortOptions = false,
    description = {
      "Runs a new jar beside a live strategy, sending nothing, and compares their orders.",
      "Exit 0: all were the same. 1: some differed, or the new jar faulted."
    })
public final class ShadowCommand implements Callable<Integer> {
  private static final long POLL_MS = 100;
  private static final long PROGRESS_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long FINISH_SECONDS = 60;

  @Parameters(paramLabel = "NAME", description = "The live strategy.")
  String name = "";

  @Option(names = "--jar", required = true, paramLabel = "JAR", description = "The new jar.")
  Path jarFile = Path.of("");

  @Mixin LogOptions files = new LogOptions();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long it runs (default: until Ctrl-C).")
  long seconds = Integer.MAX_VALUE;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the results go (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("runs", "shadow");

  @Mixin CandidateOptions candidate = new CandidateOptions();

  private final PrintStream out;
  private volatile boolean interrupted;

  public ShadowCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Ranges.check("--seconds", seconds, 1, Integer.MAX_VALUE);
    Candidate loaded = candidate.load(jarFile);
    List<StrategyReplay.Lane> lanes = files.lanes(null, ReadOnlyDisk::uncached);
    CountDownLatch finished = new CountDownLatch(1);
    try (Comparison comparison = new Comparison(files.symbols(), directory, out::println, true)) {
      LiveShadow shadow = LiveShadow.start(lanes, name, loaded, comparison);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(finished)));
      follow(shadow);
      shadow.ending().ifPresent(why -> out.println("The shadow ends, since " + why + "."));
      shadow.finish();
      return ReplayCommand.printFault(comparison.candidate(), out) || comparison.differs() ? 1 : 0;
    } finally {
      finished.countDown();
    }
  }

  private void follow(LiveShadow shadow) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    BooleanSupplier stopped =
        () -> interrupted || System.nanoTime() - startNs >= TimeUnit.SECONDS.toNanos(seconds);
    long toldNs = startNs;
    boolean grew = false;
    while (!stopped.getAsBoolean() && shadow.ending().isEmpty()) {
      grew |= shadow.readOn(stopped);
      if (System.nanoTime() - toldNs >= PROGRESS_NS) {
        out.println(shadow.progress() + (grew ? "" : "; the log on this machine stands still"));
        toldNs = System.nanoTime();
        grew = false;
      }
      Thread.sleep(POLL_MS);
    }
  }

  /** Holds the end of the process back until the summary is out. */
  private void stop(CountDownLatch finished) {
    interrupted = true;
    try {
      boolean unused = finished.await(FINISH_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
