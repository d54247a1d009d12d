package dev.twinlane.fakes.fix;

import dev.twinlane.io.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Copies each report that changes an order to further logins. */
public final class FakeDropCopy {
  public final List<FakeFixSession> logins = new ArrayList<>();

  /**
   * The chance of each of its faults at a report: that it lags by up to 2 s, that it is left out,
   * that it comes again much later, and that a connection breaks.
   */
  public double faultRatio;

  private static final long LONGEST_LAG_NS = 2_000_000_000L;

  private final Environment environment;
  private final ArrayDeque<Due> due = new ArrayDeque<>();
  private String toRepeat = "";

  private record Due(long atNs, String body) {}

  FakeDropCopy(Environment environment) {
    this.environment = environment;
  }

  void copy(String body) {
    if (logins.isEmpty() || fails()) {
      return;
    }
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
