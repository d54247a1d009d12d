package dev.twinlane.fakes.fix;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The venue's own record of an order, which outlasts it. */
public final class FakeFixOrder {
  public final FakeFixSession session;
  public final FakeFixMessage first;

  /** Its ExecutionReports, as they were first sent. */
  public final List<Told> reports = new ArrayList<>();

  /** The ID of the last request that was accepted. */
  public String id;

  /** What the last replace left resting. */
  public long leftByReplace;

  /** What its standing fills cost. */
  public BigDecimal value = BigDecimal.ZERO;

  /** How many of its requests the venue has refused. */
  public int refusals;

  /** Whether it has rested again after its end. */
  public boolean reopened;

  final long number;
  String price;
  long total;
  long done;

  /** Its OrdStatus if something else than its fills has ended it, or empty. */
  String end = "";

  /** The OrdStatus of its pending request, or empty. */
  String pending = "";

  /** A report, with the true time at which it was sent. */
  public record Told(long timeNs, FakeFixMessage body) {}

  FakeFixOrder(FakeFixSession session, FakeFixMessage first, long number) {
    this.session = session;
    this.first = first;
    this.number = number;
    id = first.get(11);
    price = first.get(44).isEmpty() ? "100" : first.get(44);
    total = first.whole(38);
  }

  public long leaves() {
    return total - done;
  }

  String status() {
    if (leaves() == 0) {
      return end.isEmpty() ? "2" : end;
    }
    return pending.isEmpty() ? String.valueOf(Long.signum(done)) : pending;
  }
}
