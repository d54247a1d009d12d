package dev.twinlane.engine.sandbox;

import dev.twinlane.api.LongMap;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges the {@link Meter} for what a call of the JDK or the API may do with its arguments. It is
 * public only so that rewritten bytecode can call it.
 */
public final class WorkPrices {
  private static final int BITS_PER_DIGIT = 4;

  /** At this certainty, no two machines will ever disagree about a prime. */
  private static final int CERTAIN = 100;

  private WorkPrices() {}

  public static void passOver(@Nullable Object argument) {
    if (argument instanceof BigDecimal
        || argument instanceof BigInteger
        || argument instanceof MathContext) {
      multiply(bits(argument), 1);
    } else if (argument instanceof LongMap map) {
      Meter.pass(map.slots());
    } else if (argument instanceof List<?> list
        && !(list.getClass().getClassLoader() instanceof JarLoader)) {
      Meter.pass(list.size());
    } else {
      Meter.pass(length(argument));
    }
  }

  /** Two texts are compared up to the end of the shorter. */
  public static void compare(@Nullable Object one, @Nullable Object other) {
    if (one instanceof String text) {
      Meter.pass(Math.min(text.length(), length(other)));
    } else if (!(one instanceof LongMap)) {
      passOver(one);
    }
  }

  public static void span(int characters) {
    Meter.pass(Math.abs((long) characters));
  }

  /** Charges for making a number of about so many digits. */
  public static void grow(int digits) {
    multiply(BITS_PER_DIGIT * Math.abs((double) digits), 1);
  }

  /** Charges for reading a number from its digits or bytes. */
  public static void parse(@Nullable Object digits) {
    multiply((double) BITS_PER_DIGIT * length(digits), 1);
  }

  public static void raise(@Nullable Object base, int exponent) {
    multiply(bits(base instanceof BigDecimal it ? it.unscaledValue() : base) * exponent, 1);
  }

  /** Each bit of the exponent takes up to two products, which are rounded if there is a limit. */
  public static void raiseRounded(@Nullable Object base, int exponent, @Nullable Object context) {
    if (context instanceof MathContext limit && limit.getPrecision() > 0) {
      multiply(bits(base) + (double) BITS_PER_DIGIT * limit.getPrecision(), 2 * Integer.SIZE);
    } else {
      grow(exponent);
      raise(base, exponent);
    }
  }

  public static void raiseModulo(@Nullable Object exponent, @Nullable Object modulus) {
    multiply(bits(modulus), bits(exponent));
  }

  /** Charges for a root, a common divisor or an inverse, which are found by approach. */
  public static void approach(@Nullable Object number) {
    multiply(bits(number), 16);
  }

  /** A test or a search raises to a power of the number's own size, for each of its rounds. */
  public static void testPrimes(@Nullable Object number) {
    multiply(bits(number), bits(number) * (32 + bits(number) / 16));
  }

  /** The JDK tests a prime with random numbers, so a low certainty could part two replicas. */
  public static int certainty(int asked) {
    return asked > 0 && Meter.current().countsWork() ? Math.max(asked, CERTAIN) : asked;
  }

  private static int length(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length();
    }
    return value != null && value.getClass().isArray() ? Array.getLength(value) : 0;
  }

  private static double bits(@Nullable Object number) {
    if (number instanceof BigDecimal decimal) {
      return bits(decimal.unscaledValue()) + BITS_PER_DIGIT * Math.abs((double) decimal.scale());
    } else if (number instanceof MathContext context) {
      return (double) BITS_PER_DIGIT * context.getPrecision();
    }
    return number instanceof BigInteger integer ? integer.bitLength() : 0;
  }

  /** In doubles, so that the product cannot overflow. */
  private static void multiply(double bits, double times) {
    double words = Math.floor(Math.max(0, bits) / Long.SIZE) + 1;
    Meter.passAll((long) (words * words * times));
  }
}
