package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.JarCheck;
import dev.twinlane.engine.sandbox.ReachedClasses;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Order;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which jars load, and what a refusal says. */
class StrategyCodeTest extends CompiledStrategies {
  @Test
  void librariesThatAStrategyDoesNotReachAreNotKept() throws IOException {
    jar("Unused", "public class Unused implements dev.twinlane.api.Strategy {}");
    ReachedClasses maker =
        new ReachedClasses(
            jar(
                "Mine",
                """
    import dev.twinlane.api.*;
    public class Mine implements Strategy {
      static class Helper { static void fail() { throw new IllegalStateException("reached"); } }
      public void onTick(Context context, Tick tick) { Helper.fail(); }
    }
    """));
    maker.apply("Mine");

    assertThat(afterTicks(maker.apply("Mine"), 100).fault()).contains("reached");
    assertThatThrownBy(() -> maker.apply("Unused")).isInstanceOf(BadInputException.class);
  }

  @Test
  void theManualsFirstStrategyTrades() throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("twinlane.root"), "docs/strategies.md"));
    String source = manual.split("```(java)?", -1)[1];
    Strategy strategy = new StrategyCode(jar("BuyTheDip", source)).create("BuyTheDip");
    Replica replica = afterTicks(strategy, 1_000_000, 999_900, 990_000, 990_000);
    assertThat(replica.fault()).isEmpty();
    assertThat(replica.outbox().size()).isEqualTo(1);
  }

  @Test
  void ordinaryJavaIsAcceptedAndItsInstancesShareOneClass() throws IOException {
    StrategyCode code =
        code(
            """
            enum Mood { CALM, WILD }
            record Level(long price, Mood mood) {}
            static final long[] SIZES = {1, 2, 3};
            static long fib(int n) { return n < 2 ? n : fib(n - 1) + fib(n - 2); }
            static long fail(int n) { if (n == 0) throw new IllegalStateException("n" + n); return fail(n - 1); }
            """,
            """
            java.util.function.LongUnaryOperator twice = x -> 2 * x;
            long[] scratch = SIZES.clone();
            for (int i = 0; i < 1000; i++) {
              try { fail(150); } catch (IllegalStateException e) { scratch[0]++; } finally { scratch[1] = i; }
            }
            for (long size : java.util.List.of(1L, 2L)) { scratch[2] += size; }
            Level level = new Level(tick.price() > 0 ? twice.applyAsLong(fib(10)) : 0, Mood.WILD);
            assert false;
            switch (level.mood()) {
              case CALM -> {}
              case WILD -> context.buy(0, scratch[0], level.price() + (long) StrictMath.exp(0));
            }
            """);
    Strategy strategy = code.create("Mine");
    Replica replica = afterTicks(strategy, 110);
    Order order = new Order();
    assertThat(replica.fault()).isEmpty();
    assertThat(replica.outbox().next(0, order)).isTrue();
    assertThat(List.of(order.quantity, order.price)).containsExactly(1001L, 111L);
    assertThat(code.create("Mine")).isNotSameAs(strategy).hasSameClassAs(strategy);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static int count; | count++; | changes the field count
          long last; | last = tick.price(); | changes the field last
          final long[][] seen = new long[2][2]; | long[] row = seen[0]; row[1] = 5; | changes the field seen
          static final int[] N = {0}; | N[0]++; | changes the field N
          '' | System.nanoTime(); | use Context.timeNs
          '' | java.util.function.LongSupplier c = System::currentTimeMillis; | use Context.timeNs
          '' | java.time.Instant.now(); | use Context.timeNs
          '' | Math.random(); | is random
          '' | new java.util.Random().nextInt(); | is random
          '' | Math.exp(1); | use StrictMath
          '' | tick.kind().hashCode(); | address
          '' | System.identityHashCode(tick); | address
          '' | Long.getLong("size"); | use a parameter
          '' | new java.util.HashMap<Long, Long>(); | outside the snapshot
          '' | new Thread().start(); | java.lang.Thread
          '' | System.out.println(); | java.lang.System.out
          '' | new java.io.File("prices").exists(); | java.io.File
          '' | context.getClass(); | getClass
          '' | dev.twinlane.engine.sandbox.Meter.current(); | neither in the jar
          final long[] seen = {0}; | java.util.Arrays.fill(seen, 1); | changes the field seen
          final long[] seen = {0}; | System.arraycopy(new long[1], 0, seen, 0, 1); | changes the field seen
          final long[] seen = {0}; void a(int n, long[] x) { b(x); } static void b(long[] y) { y[0]++; } | a(1, seen); | changes the field seen
          final long[] seen = {0}; long[] same(long[] x) { return x; } long[] get() { return same(seen); } | get()[0]++; | changes the field seen
          final long[] seen = {0}; | long[] x = seen; Runnable r = () -> x[0]++; | changes the field seen
          final java.util.List<long[]> seen = java.util.List.of(new long[1]); | seen.get(0)[0]++; | changes the field seen
          final Long[] seen = {0L}; | java.util.Arrays.asList(seen).set(0, 1L); | changes the field seen
          final java.util.Iterator<Long> turn = java.util.List.of(1L).iterator(); | turn.next(); | changes the field turn
          long n; public void declare(Setup s) { n++; } | declare(null); | calls declare
          '' | String s = "at " + tick; | turns a dev.twinlane.api.Tick into text
          record Box(long[] inside) {} | new Box(null).toString(); | turns a long[] into text
          '' | tick.toString(); | address
          '' | String s = "at " + tick.price() / 3.0; | digits that differ
          '' | java.math.BigDecimal.valueOf(2e23); | digits that differ
          '' | Double.doubleToRawLongBits(0.0 / tick.price()); | NaN
          '' | java.util.UUID.randomUUID(); | use Setup.random
          '' | java.util.Set.of(1, 2); | outside the snapshot
          '' | new java.util.concurrent.atomic.AtomicLong(); | outside the snapshot
          '' | System.getenv("HOME"); | use a parameter
          '' | Runtime.getRuntime(); | use a parameter
          '' | String.format("%d", 1); | locale
          '' | new String(new byte[1]); | locale
          '' | java.util.concurrent.CompletableFuture.runAsync(() -> {}); | is for threads
          '' | java.util.Arrays.parallelSort(new long[1]); | is for threads
          '' | synchronized (Mine.class) {} | is for threads
          '' | new java.net.Socket(); | is I/O
          '' | Mine.class.getDeclaredFields(); | is reflection
          '' | new java.lang.ref.WeakReference<>(tick); | garbage collector
          static class Oops extends RuntimeException {} | new Oops().getStackTrace(); | differs between JVMs
          '' | try { tick.price(); } catch (StackOverflowError e) {} | let the budgets act
          '' | Object cube = new long[2][2][2]; | use a flat one
          """)
  void codeThatCouldDivergeIsRefusedWithItsLine(String members, String onTick, String advice)
      throws IOException {
    StrategyCode code = code(members, onTick);
    assertThatThrownBy(() -> code.create("Mine"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("Mine.onTick line 3: ", advice);
  }

  @Test
  void theSignOfANanIsRefusedOnlyInNewCode() throws IOException {
    StrategyCode code = code("", "Math.copySign(1, 0.0 / tick.price());");
    assertThatThrownBy(() -> code.admit("Mine")).hasMessageContaining("use StrictMath.copySign");
    assertThat(code.create("Mine")).isNotNull();
  }

  /** The names are as long as the one that they replace in the class's file. */
  @ParameterizedTest
  @CsvSource({"divideExact", "ofJava99999"})
  void aMemberThatJava17LacksIsRefused(String name) throws IOException {
    code("", "Math.negateExact(tick.price());").admit("Mine");
    Path file = directory.resolve("Mine.class");
    String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(file, bytes.replace("negateExact", name), StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> new StrategyCode(pack()).admit("Mine"))
        .hasMessageContaining("java.lang.Math." + name + " is not in Java 17");
  }

  @Test
  void theCheckListsEveryReasonWhereverItIs() throws IOException {
    String source =
        """
        import dev.twinlane.api.*;
        public class Mine implements Strategy {
          long start, made;
          public void declare(Setup setup) { start = read(setup.cell()); }
          long read(Cell cell) { return cell.get(); }
          static class Counter { Counter(Mine mine) { mine.made++; } }
          public void onStart(Context context) { new Counter(this); }
          native void fast();
          synchronized void locked() {}
          @SuppressWarnings("removal") protected void finalize() {}
          public abstract static class Base implements Strategy {}
          public static class Fit extends Base {}
        }
        """;
    JarCheck check = new JarCheck(jar("Mine", source));

    assertThat(check.strategies()).containsExactly("Mine", "Mine$Fit");
    assertThat(check.problems("Mine$Fit")).isEmpty();
    assertThat(check.problems("Mine$Base")).singleElement().asString().contains("public class");
    assertThat(check.problems("Mine"))
        .map(problem -> problem.replaceAll("(: \\w+ \\w+).*", "$1"))
        .containsExactly(
            "Mine.read line 5: uses state",
            "Mine.fast: is native",
            "Mine.locked line 9: synchronized is",
            "Mine.finalize line 10: runs when",
            "Mine$Counter.<init> line 6: changes the");
  }

  @Test
  void helpersMayChangeCopiesAndSpellPlainValues() throws IOException {
    StrategyCode code =
        code(
            """
            sealed interface Signal permits Buy, Hold {}
            record Buy(long size, Side side) implements Signal {}
            enum Hold implements Signal { FLAT }
            static class Named { public String toString() { return "n"; } }
            final long[] steps = new long[3];
            final java.util.List<Long> sizes = java.util.List.of(3L, 4L);
            public void declare(Setup setup) { count(steps); }
            static void count(long[] into) { java.util.Arrays.setAll(into, i -> 3 - i); }
            long[] sorted() { long[] copy = java.util.Arrays.copyOf(steps, 3); java.util.Arrays.sort(copy); return copy; }
            """,
            """
            long[] mine = sorted();
            long[][] grid = new long[2][3];
            count(grid[1]);
            for (long size : sizes) { mine[0] += size; }
            Signal signal = new Buy(mine[0], Side.BUY);
            if (signal instanceof Buy buy) {
              String text = buy + " " + Hold.values()[0] + new Named() + tick.kind() + grid[1][0];
              context.buy(0, buy.size(), switch (text) {
                case "Buy[size=8, side=BUY] FLATnTRADE3" -> 5;
                default -> 6;
              });
            }
            """);
    Order order = new Order();

    assertThat(afterTicks(code.create("Mine"), 7).outbox().next(0, order)).isTrue();
    assertThat(List.of(order.quantity, order.price)).containsExactly(8L, 5L);
  }

  @Test
  void helpersAreCheckedOnlyIfTheStrategyReachesThem() throws IOException {
    String helper = "static class Helper { static long now() { return System.nanoTime(); } }";
    assertThat(code(helper, "").create("Mine")).isNotNull();
    StrategyCode using = code(helper, "Helper.now();");
    assertThatThrownBy(() -> using.create("Mine")).hasMessageContaining("Mine$Helper.now line 2");
  }

  @Test
  void anUnusableClassIsNamedWithTheCause() throws IOException {
    StrategyCode code =
        code(
            """
            public static class Plain {}
            public static class Needy implements Strategy { public Needy(int x) {} }
            public static class Sour implements Strategy { public Sour() { Long.parseLong("x"); } }
            public static class Stuck implements Strategy { static { for (int i = 0; i < 1; ) {} } }
            """,
            "");
    Map.of(
            "Missing",
            "no such class; give its full name",
            Rig.class.getName(),
            "no such class",
            "Mine$Plain",
            "does not implement",
            "Mine$Needy",
            "public constructor",
            "Mine$Sour",
            "NumberFormatException",
            "Mine$Stuck",
            "too many steps")
        .forEach(
            (name, cause) ->
                assertThatThrownBy(() -> code.create(name))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContainingAll(name, cause));
  }

  @Test
  void damagedFilesAreRefused() throws IOException {
    byte[] good = jar("Mine", "public class Mine implements dev.twinlane.api.Strategy {}");
    for (byte[] bad : List.of(new byte[0], new byte[100], Arrays.copyOf(good, 80))) {
      assertThatThrownBy(() -> new StrategyCode(bad)).isInstanceOf(BadInputException.class);
    }
    Path file = directory.resolve("Mine.class");
    byte[] original = Files.readAllBytes(file);
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 500; i++) {
      byte[] damaged = original.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, damaged);
      try {
        new StrategyCode(pack()).create("Mine");
      } catch (BadInputException e) {
        assertThat(e.getMessage()).startsWith("Mine: ").hasLineCount(1);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(100);
  }

  @Test
  void aJarsHashIsItsSha256() {
    assertThat(StrategyCode.hash("abc".getBytes(StandardCharsets.UTF_8)))
        .startsWith("ba7816bf8f01cfea");
  }
}
