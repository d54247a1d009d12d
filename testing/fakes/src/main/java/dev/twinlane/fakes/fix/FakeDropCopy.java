package dev.twinlane.fakes.fix;

import dev.twinlane.io.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Copies each report that changes an order to further logins. */
public final class FakeDropCopy {
  public final List<FakeFixSession> logins = new ArrayList<>();

  /**
   * The chance of each of its faults at a report: that it lags by up to 2 s, that it is left out,
   * that it comes again much later, and that a connection breaks.
   */
  public double faultRatio;

  /** Whether it counts ExecIDs of its own, which at first are those of the order logins. */
  public boolean countsOwnIds;

  /** Whether no order login tells of a bust or a correction. It then leaves nothing out. */
  public boolean aloneTellsBusts;

  private static final long LONGEST_LAG_NS = 2_000_000_000L;

  private final Environment environment;
  private final ArrayDeque<Due> due = new ArrayDeque<>();
  private final Map<String, String> ownIds = new HashMap<>();
  private String toRepeat = "";

  private record Due(long atNs, String body) {}

  FakeDropCopy(Environment environment) {
    this.environment = environment;
  }

  /** Returns whether an order's own login tells a report too. */
  boolean leavesToTheLogin(FakeFixMessage report) {
    return !aloneTellsBusts || report.get(19).isEmpty();
  }

  void copy(String original) {
    if (logins.isEmpty() || (fails() && !aloneTellsBusts)) {
      return;
    }
    String body = countsOwnIds ? withOwnIds(original) : original;
    RandomGenerator random = environment.random();
    due.add(
        new Due(
            environment.nowNs()
                + (fails() ? random.nextLong(LONGEST_LAG_NS >> random.nextInt(8)) : 0),
            body));
    if (fails()) {
      if (!toRepeat.isEmpty()) {
        due.add(new Due(0, toRepeat + (random.nextBoolean() ? "97=Y|" : "")));
      }
      toRepeat = body;
    }
    if (fails()) {
      logins.get(random.nextInt(logins.size())).disconnect();
    }
  }

  private String withOwnIds(String body) {
    FakeFixMessage report = new FakeFixMessage(body);
    String id = "E" + (ownIds.size() + 1 - ownIds.size() / 100);
    String busted = ownIds.getOrDefault(report.get(19), "lost");
    ownIds.put(report.get(17), id);
    return body.replace("|17=" + report.get(17) + "|", "|17=" + id + "|")
        .replace("|19=" + report.get(19) + "|", "|19=" + busted + "|");
  }

  void poll(long nowNs) {
    while (!due.isEmpty() && due.element().atNs <= nowNs) {
      String body = due.remove().body;
      logins.forEach(login -> login.send("8", body + "797=Y|"));
    }
  }

  private boolean fails() {
    return faultRatio > 0 && environment.random().nextDouble() < faultRatio;
  }
}
