package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.twinlane.fakes.HangGuard;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Spoils bytes by a seed, and runs each seed under a cap on time and on allocation. */
final class Fuzz {
  /** Far above the CPU time that any seed needs. */
  private static final Duration TIME_CAP = Duration.ofSeconds(60);

  private static final long ALLOCATION_CAP_BYTES = 512 << 20;
  private static final List<String> WORDS =
      List.of(
          "\"",
          ",",
          ";",
          "\t",
          "\n",
          "\r",
          "-",
          ".",
          ":",
          "e",
          "E+400",
          "e-999999999",
          "NaN",
          "0",
          "99999999999999999999",
          "0.0000000000000000000001",
          "\uFEFF",
          "/",
          "T",
          "Z",
          "(",
          ",1",
          "time",
          " ");

  final long seed;
  final Dice dice;

  private Fuzz(long seed) {
    this.seed = seed;
    dice = new Dice(new SplittableRandom(seed));
  }

  /** Gives a test for each of the first seeds, or for those that {@code -Dfuzz=A..B} names. */
  static Stream<DynamicTest> seeds(int count, ThrowingConsumer<Fuzz> trial) {
    String[] range = System.getProperty("fuzz", "1.." + count).split("\\.\\.", 2);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]))
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> run(seed, trial)));
  }

  private static void run(long seed, ThrowingConsumer<Fuzz> trial) throws Throwable {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    HangGuard.run(
        TIME_CAP,
        () -> {
          try {
            trial.accept(new Fuzz(seed));
          } catch (RuntimeException | Error e) {
            throw new AssertionError("seed " + seed + ": " + e, e);
          }
          assertThat(threads.getCurrentThreadAllocatedBytes())
              .as("bytes that seed %d allocated", seed)
              .isLessThan(ALLOCATION_CAP_BYTES);
        });
  }

  /** Returns a copy with one change. Places near the start, where headers lie, are favoured. */
  byte[] spoil(byte[] sound) {
    if (sound.length == 0) {
      return noise(dice.between(1, 100));
    }
    int at = dice.oneIn(2) ? place(sound) : (int) dice.anyScale(1, sound.length) - 1;
    int span = (int) dice.anyScale(1, sound.length - at);
    return switch (dice.between(0, 9)) {
      case 0 -> splice(sound, at, 1, new byte[] {(byte) (sound[at] ^ (1 << dice.between(0, 7)))});
      case 1 -> splice(sound, at, span, noise(span));
      case 2 -> splice(sound, at, span, new byte[dice.oneIn(2) ? span : 0]);
      case 3 -> Arrays.copyOf(sound, at);
      case 4 -> splice(sound, sound.length, 0, noise(span));
      case 5 -> {
        byte[] piece = Arrays.copyOfRange(sound, at, at + span);
        yield splice(sound, place(sound), dice.oneIn(2) ? span : 0, piece);
      }
      default -> {
        byte[] number = Arrays.copyOf(edgeNumber(), Math.min(sound.length - at, width()));
        yield splice(sound, at, number.length, number);
      }
    };
  }

  /** Like {@link #spoil}, with a piece of text that means something in a table. */
  byte[] spoilText(byte[] sound) {
    String word = dice.pick(WORDS).repeat(dice.oneIn(10) ? (int) dice.anyScale(1, 100_000) : 1);
    return splice(sound, place(sound), dice.between(0, 3), word.getBytes(StandardCharsets.UTF_8));
  }

  private int place(byte[] bytes) {
    return dice.between(0, Math.max(0, bytes.length - 1));
  }

  private int width() {
    return 1 << dice.between(0, 3);
  }

  /** Returns a power of two or a neighbour of one, of either sign. */
  private byte[] edgeNumber() {
    long power = 1L << dice.pick(List.of(0, 1, 7, 8, 16, 20, 30, 31, 32, 40, 62, 63));
    long number = (dice.oneIn(3) ? -power : power) + dice.between(-1, 1);
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(number).array();
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    dice.random().nextBytes(bytes);
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int at, int removed, byte[] inserted) {
    int resume = Math.min(bytes.length, at + removed);
    return ByteBuffer.allocate(at + inserted.length + bytes.length - resume)
        .put(bytes, 0, at)
        .put(inserted)
        .put(bytes, resume, bytes.length - resume)
        .array();
  }
}
