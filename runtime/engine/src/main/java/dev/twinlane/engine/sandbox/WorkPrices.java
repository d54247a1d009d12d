package dev.twinlane.engine.sandbox;

import dev.twinlane.api.LongMap;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Charges the {@link Meter} for what a call of the JDK or the API may do with its arguments. It is
 * public only so that rewritten bytecode can call it.
 */
public final class WorkPrices {
  private static final int BITS_PER_DIGIT = 4;

  /** At this certainty, no two machines will ever disagree about a prime. */
  private static final int CERTAIN = 100;

  /** Comparing a text of this length costs no more than reaching it. */
  private static final int SHORT_TEXT = 64;

  private WorkPrices() {}

  public static void passOver(@Nullable Object argument) {
    if (argument instanceof BigDecimal
        || argument instanceof BigInteger
        || argument instanceof MathContext) {
      multiply(bits(argument), 1);
    } else if (argument instanceof LongMap map) {
      Meter.pass(map.slots());
    } else if (argument instanceof List<?> list && isOfTheJdk(list)) {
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

  /** Adds to {@link #compare} what lies inside a list or an optional. */
  public static void equate(@Nullable Object one, @Nullable Object other) {
    if (one instanceof List ? other instanceof List : one instanceof Optional) {
      contents(one);
    }
  }

  /** Only a value with contents makes a search look into the elements. */
  public static void search(@Nullable Object list, @Nullable Object wanted) {
    if (isLongText(wanted) || wanted instanceof List || wanted instanceof Optional) {
      contents(list);
    }
  }

  public static void searchAll(@Nullable Object list, @Nullable Object wanted) {
    if (wanted instanceof List<?> all && isOfTheJdk(all)) {
      for (Object one : all) {
        passOver(list);
        search(list, one);
      }
    }
  }

  /** Charges for the long texts in a value, through the JDK's lists and optionals. */
  public static void contents(@Nullable Object value) {
    enter(value, false);
  }

  /** Likewise, and through arrays. */
  public static void deepContents(@Nullable Object value) {
    enter(value, true);
  }

  public static void elements(@Nullable Object array) {
    elements(array, 0, length(array));
  }

  public static void elements(@Nullable Object array, int from, int to) {
    if (array instanceof Object[] all) {
      for (int i = Math.max(0, from); i < Math.min(to, all.length); i++) {
        contents(all[i]);
      }
    }
  }

  /** The JDK recurses as this does, so each level counts as a nested call. */
  private static void enter(@Nullable Object value, boolean deep) {
    List<?> parts = List.of();
    if (value instanceof List<?> list && isOfTheJdk(list)) {
      parts = list;
    } else if (value instanceof Optional<?> optional && optional.isPresent()) {
      parts = List.of(optional.get());
    } else if (deep && value instanceof Object[] array) {
      parts = Arrays.asList(array);
    } else if (deep || isLongText(value)) {
      Meter.pass(length(value));
    }
    if (!parts.isEmpty() && Meter.current().countsWork()) {
      Meter meter = Meter.current();
      int depth = meter.enterFromLibrary();
      Meter.pass(parts.size());
      for (Object part : parts) {
        enter(part, deep);
      }
      meter.unwindTo(depth);
    }
  }

  /** Returns a function that charges for each key that it gives, since that will be compared. */
  public static @Nullable Function<Object, Object> keys(@Nullable Function<Object, Object> of) {
    return of == null
        ? null
        : value -> {
          Object key = of.apply(value);
          contents(key);
          return key;
        };
  }

  /**
   * Returns the {@code charged} form of a function, unless the strategy's own code made it, or it
   * holds no other to call.
   */
  public static @Nullable Object composed(@Nullable Object plain, Object charged) {
    if (plain == null || !isOfTheJdk(plain) || plain.getClass().getDeclaredFields().length == 0) {
      return plain;
    }
    Meter.allocateByReference(0);
    return charged;
  }

  /** Like {@link #composed}, for a comparator. */
  public static @Nullable Comparator<Object> ordered(@Nullable Comparator<Object> plain) {
    Meter.allocateByReference(0);
    return plain == null ? null : ChargedComparator.of(plain, null);
  }

  private static boolean isLongText(@Nullable Object value) {
    return value instanceof String text && text.length() > SHORT_TEXT;
  }

  static boolean isOfTheJdk(Object value) {
    return !(value.getClass().getClassLoader() instanceof JarLoader);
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
