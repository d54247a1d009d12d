package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixFields;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.gateway.state.report.Execution.Kind;
import dev.twinlane.io.MalformedException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A report's quantities in whole units, which is all that the books hold. A unit that fills in
 * parts counts as resting until its last part has filled.
 *
 * @param last how many units this trade completes
 * @param leaves or {@link Execution#UNSTATED}
 * @param fractional whether a part of one more unit has filled
 */
record ReportQuantities(long last, long filled, long leaves, boolean fractional) {
  /** Throws {@link MalformedException} if the books need a quantity that it lacks or garbles. */
  static ReportQuantities of(FixFields in, Kind kind, boolean roundsFractions) {
    boolean fill = kind == Kind.FILL;
    boolean needsLeaves = fill || kind == Kind.RESTATED || in.text(Tags.EXEC_TYPE).equals("5");
    // No fill in the books matches a fraction that is taken back.
    boolean allowsFractions = roundsFractions && kind != Kind.BUSTED && kind != Kind.CORRECTED;
    BigDecimal last = read(in, Tags.LAST_QTY, fill || kind == Kind.CORRECTED, allowsFractions);
    BigDecimal filled = read(in, Tags.CUM_QTY, fill, allowsFractions);
    MalformedException.check(
        !fill || (last.signum() > 0 && last.compareTo(filled) <= 0),
        "a fill's LastQty is 0, or above its CumQty");
    long leaves =
        needsLeaves || !in.text(Tags.LEAVES_QTY).isEmpty()
            ? units(read(in, Tags.LEAVES_QTY, true, allowsFractions), RoundingMode.UP)
            : Execution.UNSTATED;
    long units = units(filled, RoundingMode.DOWN);
    return new ReportQuantities(
        fill
            ? units - units(filled.subtract(last), RoundingMode.DOWN)
            : units(last, RoundingMode.DOWN),
        units,
        leaves,
        units != units(filled, RoundingMode.UP));
  }

  private static BigDecimal read(FixFields in, int tag, boolean required, boolean allowsFractions) {
    String text = in.text(tag);
    if (text.isEmpty() && required) {
      throw new MalformedException("a report lacks the field " + tag);
    } else if (text.isEmpty()) {
      return BigDecimal.ZERO;
    } else if (text.startsWith("-")) {
      throw new MalformedException("the field " + tag + " is negative");
    } else if (text.indexOf('.') < 0 || !allowsFractions) {
      return BigDecimal.valueOf(FixValues.whole(text));
    }
    return FixValues.decimal(text);
  }

  private static long units(BigDecimal quantity, RoundingMode rounding) {
    return quantity.setScale(0, rounding).longValueExact();
  }
}
