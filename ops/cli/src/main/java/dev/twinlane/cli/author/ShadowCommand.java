package dev.twinlane.cli.author;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.cli.CredentialsOption;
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
  private static final long TURN_NS = TimeUnit.SECONDS.toNanos(1);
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

  @Mixin CredentialsOption user = new CredentialsOption();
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
    Credentials credentials = files.cluster == null ? null : user.find(files.cluster);
    CountDownLatch finished = new CountDownLatch(1);
    try (Comparison comparison = new Comparison(files.symbols(), directory, out::println, true)) {
      LiveShadow shadow = LiveShadow.start(lanes, name, loaded, comparison);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(finished)));
      try (ShadowReports reports = new ShadowReports(shadow, name, jarFile, directory)) {
        reports.start(files.cluster, credentials, out);
        follow(shadow, reports);
        shadow.ending().ifPresent(why -> out.println("The shadow ends, since " + why + "."));
        shadow.finish();
        reports.onEnded("ended" + shadow.ending().map(why -> ", since " + why).orElse(""));
      }
      return ReplayCommand.printFault(comparison.candidate(), out) || comparison.differs() ? 1 : 0;
    } finally {
      finished.countDown();
    }
  }

  private void follow(LiveShadow shadow, ShadowReports reports)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    BooleanSupplier stopped =
        () -> interrupted || System.nanoTime() - startNs >= TimeUnit.SECONDS.toNanos(seconds);
    long toldNs = startNs;
    long grewNs = startNs;
    while (!stopped.getAsBoolean() && shadow.ending().isEmpty()) {
      // One that is behind still says how far it has come.
      long turnNs = System.nanoTime();
      boolean grew =
          shadow.readOn(() -> stopped.getAsBoolean() || System.nanoTime() - turnNs >= TURN_NS);
      long nowNs = System.nanoTime();
      grewNs = grew ? nowNs : grewNs;
      boolean still = nowNs - grewNs >= PROGRESS_NS;
      reports.update(still ? "waiting, since its machine's log stands still" : "running");
      if (nowNs - toldNs >= PROGRESS_NS) {
        out.println(shadow.progress() + (still ? "; the log on this machine stands still" : ""));
        toldNs = nowNs;
      }
      Thread.sleep(nowNs - turnNs >= TURN_NS ? 0 : POLL_MS);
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
