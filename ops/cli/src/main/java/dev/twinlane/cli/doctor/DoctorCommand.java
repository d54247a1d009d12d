package dev.twinlane.cli.doctor;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.admin.client.Echo;
import dev.twinlane.cli.ClusterOption;
import dev.twinlane.host.Failures;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the checks, and prints each finding as it comes. */
@Command(
    name = "doctor",
    description = {
      "Checks this machine's disk, memory and cores, and a node's certificates and links.",
      "Exits with 1 if a check fails. It is safe beside a running node."
    })
public final class DoctorCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "NAME", description = "The node or desk that runs here, or operator.")
  String name = "";

  /**
   * It lets a script stop at a warning. It is off because a host with warnings can still trade.
   * Turn it on where hosts are admitted with nobody reading. No gain was measured. See
   * journal/switches.md.
   */
  @Option(names = "--strict", description = "Exits with 1 after a warning too.")
  boolean strict;

  private final PrintStream out;
  private final List<Finding> findings = new ArrayList<>();

  public DoctorCommand(PrintStream out) {
    this.out = out;
  }

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = ClusterFiles.read(cluster.directory);
    if (!Names.mayOperate(name)) {
      config.checkRunnable(name);
      DiskCheck.of(config, name).forEach(this::report);
      MachineCheck machine = new MachineCheck(config, name);
      report(
          machine.memory(
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                  .getTotalMemorySize()));
      report(machine.cores(Runtime.getRuntime().availableProcessors()));
    }
    try {
      Identity identity = ClusterFiles.identity(cluster.directory, config, name);
      CertificateCheck.of(cluster.directory.resolve(ClusterFiles.CERTIFICATES), name, Instant.now())
          .forEach(this::report);
      try (Echo echo = new Echo(config, name, identity)) {
        LinkCheck.peers(config, name)
            .forEach(peer -> report(LinkCheck.of(config, name, peer, echo)));
      }
      VenueCheck.of(cluster.directory, config, name, identity).forEach(this::report);
      FeedCheck.of(config, name).forEach(this::report);
    } catch (BadInputException | UncheckedIOException e) {
      report(Finding.fail(CertificateCheck.SUBJECT, Failures.reason(e)));
    }
    long failures = count(Finding.Verdict.FAIL);
    long warnings = count(Finding.Verdict.WARN);
    boolean fit = failures == 0 && (!strict || warnings == 0);
    out.printf(
        "%s is %s. Failures: %d. Warnings: %d.%n",
        name, fit ? "fit" : "NOT FIT", failures, warnings);
    return fit ? 0 : 1;
  }

  private void report(Finding finding) {
    findings.add(finding);
    out.println(finding.line());
  }

  private long count(Finding.Verdict verdict) {
    return findings.stream().filter(finding -> finding.verdict() == verdict).count();
  }
}
