package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.ReplicaFields;
import java.time.Instant;

/**
 * What a strategy's risk limits have done since its deployment.
 *
 * @param count how many new orders and replaces were denied. A linked group counts once
 * @param last why the latest was. For a runaway, it is the breach that latched it off
 * @param lastNs the log time of that
 * @param runaway whether it is latched off
 */
public record Denials(long count, Denial last, long lastNs, boolean runaway) {
  private static final Denial[] KINDS = Denial.values();

  public static final Denials NONE = new Denials(0, Denial.NONE, 0, false);

  public static Denials in(ReplicaFields fields) {
    return new Denials(
        fields.get(ReplicaFields.Field.DENIALS),
        KINDS[(int) fields.get(ReplicaFields.Field.LAST_DENIAL)],
        fields.get(ReplicaFields.Field.LAST_DENIAL_NS),
        fields.get(ReplicaFields.Field.RUNAWAY) != 0);
  }

  /** Says it in a few words. */
  public String describe() {
    if (count == 0) {
      return "0";
    }
    String time = Instant.EPOCH.plusNanos(lastNs).toString();
    return count
        + (runaway ? "; latched off as a runaway for " : "; the last for ")
        + last
        + " at "
        + time;
  }
}
