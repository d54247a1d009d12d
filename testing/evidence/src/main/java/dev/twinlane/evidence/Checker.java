package dev.twinlane.evidence;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.evidence.check.Amendments;
import dev.twinlane.evidence.check.AtMostOnceCheck;
import dev.twinlane.evidence.check.CatchUpCheck;
import dev.twinlane.evidence.check.Check;
import dev.twinlane.evidence.check.FreshnessCheck;
import dev.twinlane.evidence.check.HaltCheck;
import dev.twinlane.evidence.check.KeepsTradingCheck;
import dev.twinlane.evidence.check.LogOrderCheck;
import dev.twinlane.evidence.check.NoRepeatCheck;
import dev.twinlane.evidence.check.NothingLostCheck;
import dev.twinlane.evidence.check.OneSiteCheck;
import dev.twinlane.evidence.check.PositionsCheck;
import dev.twinlane.evidence.check.Promise;
import dev.twinlane.evidence.check.Reactions;
import dev.twinlane.evidence.check.SameStateCheck;
import dev.twinlane.evidence.check.Takeovers;
import dev.twinlane.evidence.check.Verdict;
import dev.twinlane.evidence.replay.ReplayHashes;
import dev.twinlane.evidence.report.LabLag;
import dev.twinlane.evidence.report.ReportFiles;
import dev.twinlane.evidence.report.Summary;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges a directory of evidence, and writes its report. */
final class Checker {
  private final Path directory;
  private final ObjectNode figures = JsonNodeFactory.instance.objectNode();
  private @Nullable Measurements measurements;
  private String name = "";
  private String expiries = "";
  private String unsettled = "there is no record of the run";

  Checker(Path directory) {
    this.directory = directory;
  }

  Judgement judge() throws IOException {
    Judgement judgement;
    try {
      List<Verdict> verdicts = check();
      judgement = new Judgement(verdicts, unsettled, expiries, Summary.of(figures));
    } catch (BadInputException e) {
      String reason = "It cannot be judged, because " + e.getMessage();
      List<Verdict> verdicts =
          Stream.of(Promise.values())
              .filter(p -> p != Promise.HALT)
              .map(p -> p.verdict(false, reason))
              .toList();
      judgement = new Judgement(verdicts, unsettled, "", List.of());
    }
    writeReport(judgement);
    return judgement;
  }

  private List<Verdict> check() throws IOException {
    Conditions run = Json.readRun(directory);
    name = run.name();
    unsettled = run.unsettled();
    checkFaults(run.faults());
    MajorityReach reach = new MajorityReach(run.faults(), run.logNodes());
    Replayed log = new Replayed(directory);
    ReplayHashes replayHashes = new ReplayHashes(directory, log);
    SameStateCheck sameState = new SameStateCheck(directory, run, log, replayHashes);
    OneSiteCheck oneSite = new OneSiteCheck(log, reach, run.fix());
    Optional<HealthLog> health =
        run.failureTimeoutNs() == 0 ? Optional.empty() : Optional.of(new HealthLog(directory));
    FreshnessCheck freshness = new FreshnessCheck(run, log.days, health);
    HaltCheck halts = new HaltCheck(run.faults(), reach);
    VenueOrders orders = new VenueOrders(directory, run, log);
    Takeovers takeovers = new Takeovers(directory, run, reach, orders);
    Listings listings = new Listings(directory);
    Amendments amendments =
        new Amendments(log, orders, listings, new Reactions(run, health, takeovers));
    List<Check> checks =
        new ArrayList<>(
            List.of(
                new NothingLostCheck(log, run.fix(), amendments),
                run.fix() ? new NoRepeatCheck() : new AtMostOnceCheck(),
                new LogOrderCheck(log, listings),
                sameState,
                oneSite,
                new CatchUpCheck(directory, run, log, replayHashes, sameState),
                freshness,
                new PositionsCheck(directory, log, reach)));
    Optional<KeepsTradingCheck> keepsTrading =
        health.map(looks -> new KeepsTradingCheck(run, log, looks, takeovers));
    keepsTrading.ifPresent(checks::add);
    if (halts.applies()) {
      checks.add(halts);
    }
    Figures measured = new Figures(run, log);
    List<Arrivals.Listener> listeners = new ArrayList<>(checks);
    Waits waits = new Waits(log);
    Emitters emitters = new Emitters();
    listeners.addAll(List.of(takeovers, measured, waits, emitters));
    new Arrivals(run, log, listeners).read(directory);

    WaitFigures waitFigures = new WaitFigures(run, log, waits);
    measured.writeTo(figures, waitFigures);
    emitters.writeTo(figures);
    halts.writeTo(figures);
    figures.put("trading_days", log.days.count());
    Stages.writeTo(figures, directory, run.window());
    VenueFigures.writeTo(figures, directory, run);
    LabLag.signs(figures).forEach(figures.putArray("lab_behind")::add);
    putMicros("time_to_stop_us", oneSite.timeToStopNs());
    putMicros("worst_age_overshoot_us", freshness.worstOvershootNs());
    putMicros("age_allowance_us", OptionalLong.of(freshness.allowanceNs()));
    measurements = new Measurements(run, waits, waitFigures, emitters);
    List<Verdict> verdicts = checks.stream().map(Check::verdict).toList();
    keepsTrading.ifPresent(check -> check.writeTo(figures));
    expiries = keepsTrading.map(KeepsTradingCheck::expiries).orElse("");
    return verdicts;
  }

  // A fault excuses lateness, so one that the two records do not agree on must not count.
  private void checkFaults(List<Fault> faults) throws IOException {
    List<FaultEvent> events = new ArrayList<>();
    Row.read(directory, Table.FAULTS, row -> events.add(FaultEvent.read(row)));
    if (!events.equals(FaultEvent.of(faults))) {
      throw new BadInputException(
          Table.FAULTS.file + " and " + Json.RUN + " list different faults");
    }
  }

  private void putMicros(String field, OptionalLong nanos) {
    figures.put(
        field, nanos.isEmpty() ? null : Double.valueOf(Latencies.toMicros(nanos.getAsLong())));
  }

  private void writeReport(Judgement judgement) throws IOException {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("name", name);
    report.put("passed", judgement.passed());
    report.put("settled", unsettled.isEmpty());
    report.put("unsettled", unsettled);
    ObjectNode promises = report.putObject("promises");
    ObjectNode reasons = report.putObject("reasons");
    for (Verdict verdict : judgement.verdicts()) {
      promises.put(verdict.promise(), verdict.held());
      reasons.put(verdict.promise(), verdict.reason());
    }
    report.setAll(figures);
    Json.write(directory.resolve(Json.REPORT), report);
    ReportFiles.write(directory, judgement, report, measurements);
  }
}
