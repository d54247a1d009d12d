package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.JarCheck;
import dev.twinlane.engine.sandbox.ReachedClasses;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compiles strategies, packs them as a user would, and loads them. */
class StrategyCodeTest {
  @TempDir Path directory;

  private byte[] jar(String className, String source) throws IOException {
    Path file = Files.writeString(directory.resolve(className + ".java"), source);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String classPath = System.getProperty("java.class.path");
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                errors,
                "--release",
                "17",
                "-proc:none",
                "-cp",
                classPath,
                file.toString());
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return pack();
  }

  private byte[] pack() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        jar.putNextEntry(new JarEntry(file.getFileName().toString()));
        Files.copy(file, jar);
      }
    }
    return bytes.toByteArray();
  }

  private StrategyCode code(String members, String onTick) throws IOException {
    String source =
        """
        import dev.twinlane.api.*;
        public class Mine implements Strategy { %s
          public void onTick(Context context, Tick tick) { %s }
        }
        """;
    return new StrategyCode(jar("Mine", source.formatted(members, onTick)));
  }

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

  private static Replica afterTicks(Strategy strategy, long... prices) {
    Replica replica =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 1, strategy);
    List<TestLog.Quote> quotes =
        Arrays.stream(prices).mapToObj(p -> new TestLog.Quote(5, p)).toList();
    new Replayer(List.of(replica), new Replayer.Listener() {})
        .apply(new TestLog().ticks(quotes), 0);
    return replica;
  }

  private static Replica afterOneTick(Strategy strategy, int rules) {
    Replica replica =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 1, strategy);
    Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});
    TestLog log = new TestLog();
    replayer.apply(log.entry(new Entry.Rules(rules, 0)), 0);
    replayer.apply(log.ticks(List.of(new TestLog.Quote(5, 1))), 0);
    return replica;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static class Box { long n; } static final Box BOX = new Box(); | BOX.n | BOX.n
          static class Box { final long[] n = {0}; } static final Box BOX = new Box(); | BOX.n[0] | BOX.n[0]
          static final long[] ALL = {0}; final long[] mine = ALL; | mine[0] | ALL[0]
          enum Box { ONE; long n; } | Box.ONE.n | Box.ONE.n
          static final Mine ONE = new Mine(); long n; | ONE.n | ONE.n
          static final long[][] ALL = {{0}}; | ALL.clone()[0][0] | ALL[0][0]
          static final java.util.List<long[]> ALL = java.util.List.of(new long[1]); | ALL.iterator().next()[0] | ALL.get(0)[0]
          static final long[] ALL = {0}; | (new long[][] {ALL})[0][0] | ALL[0]
          static final long[] ALL = {0}; | ((java.util.function.Supplier<long[]>) () -> ALL).get()[0] | ALL[0]
          static final long[][] ALL = {{0}}; static long[] same(long[] row) { return (new long[][] {row})[0]; } | same(ALL[0])[0] | ALL[0][0]
          static final long[][] ALL = {{0}}; static void put(long n, long[] row) { (new long[][] {row})[0][0] = n; } | long n; put(s.symbolCount(), ALL[0]); n | ALL[0][0]
          enum Box { ONE; final long[] n = {0}; } | Box.values()[0].n[0] | Box.ONE.n[0]
          """)
  void aStrategyNeverSeesAnothersSettings(String members, String set, String read)
      throws IOException {
    String declare = "public void declare(Setup s) { %s = s.symbolCount(); }".formatted(set);
    StrategyCode code = code(members + declare, "context.buy(0, %s, 1);".formatted(read));
    Replica small =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 1, code.create("Mine"));
    Replica.start(
        TestLog.deployment(1, Deployment.Limits.DEFAULTS, 5, 6, 7), 1, code.create("Mine"));
    new Replayer(List.of(small), new Replayer.Listener() {})
        .apply(new TestLog().ticks(List.of(new TestLog.Quote(5, 1))), 0);
    Order order = new Order();
    assertThat(small.outbox().next(0, order)).isTrue();
    assertThat(order.quantity).isOne();
  }

  @ParameterizedTest
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          void a() { java.util.List.of(1).forEach(x -> a()); } | a(); | more than 200 nested calls
          void a(int n) { java.util.List.of(1).forEach(this::a); } | a(0); | more than 200 nested calls
          public String toString() { return "" + this; } | String s = "" + this; | more than 200 nested calls
          void a(int n) { if (n < 40) java.util.List.of(1, 2).forEach(x -> a(n + 1)); } | a(0); | too many steps
          LongMap map; public void declare(Setup s) { map = s.map("m", 64); } | for (int i = 0; i < 200_000; i++) map.forEach((k, v) -> {}); | too many steps
          LongMap map; public void declare(Setup s) { map = s.map("m", 64); } | java.util.function.Consumer<LongMap.Visitor> scan = map::forEach; for (int i = 0; i < 200_000; i++) scan.accept((k, v) -> {}); | too many steps
          '' | java.util.function.Consumer<long[]> sort = java.util.Arrays::sort; long[] a = new long[50_000]; for (int i = 0; i < 40_000; i++) sort.accept(a); | too many steps
          final java.util.List<Long> all = java.util.Arrays.asList(new Long[50_000]); | java.util.function.Predicate<Long> has = all::contains; for (long i = 0; i < 40_000; i++) has.test(i); | too many steps
          final String text = "a".repeat(50_000); | for (int i = 0; i < 40_000; i++) text.indexOf('b', 1); | too many steps
          '' | "a".repeat(60).matches("(.*a){30}b"); | too many steps
          final long[] table = new long[1_000_000]; | for (int i = 0; i < 1000; i++) java.util.Arrays.equals(table, table); | too many steps
          '' | long[] a = new long[50_000]; for (int i = 0; i < 40_000; i++) java.util.Arrays.fill(a, 1, 50_000, i); | too many steps
          '' | java.math.BigInteger n = java.math.BigInteger.TEN; while (true) { n = n.multiply(n); } | too many steps
          '' | java.math.BigInteger.TEN.pow(500_000_000); | too many steps
          """)
  void aRunawayIsStoppedInsideALibraryToo(String members, String bug, String budget)
      throws IOException {
    Replica replica = afterOneTick(code(members, bug).admit("Mine"), Entry.Rules.LATEST);
    assertThat(replica.fault()).isEqualTo("onTick at position 3 took " + budget);
  }

  @Test
  void anOlderLogIsNotChargedForALibrarysWork() throws IOException {
    StrategyCode code =
        code(
            "void a(int n) { if (n < 300) java.util.List.of(1).forEach(x -> a(n + 1)); }", "a(0);");
    assertThat(afterOneTick(code.create("Mine"), 1).fault()).isEmpty();
    assertThat(afterOneTick(code.create("Mine"), 2).fault()).contains("nested calls");
    StrategyCode atStart =
        code(
            "void a() { java.util.List.of(1).forEach(x -> a()); } public void onStart(Context c) { a(); }",
            "");
    assertThatThrownBy(
            () ->
                atStart.checkStarts(
                    TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5)
                        .with(draft -> draft.className = "Mine")))
        .hasMessageContaining("nested calls");
  }

  @Test
  void aHandlerCannotHideAnErrorOfTheMachine() throws IOException {
    StrategyCode code =
        code(
            "",
            "try { throw new StackOverflowError(); } catch (Throwable t) {} context.buy(0, 1, 1);");
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).contains("StackOverflowError");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Runnable r; public void declare(Setup s) { long[] n = {0}; r = () -> n[0]++; } | r.run();
          static Runnable make() { long[] n = {0}; return () -> n[0]++; } final Runnable r = make(); | r.run();
          record Box(Runnable r) {} static final Box B; static { long[] n = {0}; B = new Box(() -> n[0]++); } | B.r().run();
          final Runnable r; public Mine() { long[] n = {0}; Runnable in = () -> n[0]++; r = () -> in.run(); } | r.run();
          final java.util.List<long[]> all = java.util.List.of(new long[1]); | all.forEach(a -> a[0]++);
          final long[] seen = {0}; final java.util.function.Consumer<long[]> add = a -> a[0]++; | add.accept(seen);
          interface Get { long[] get(); } final Get g; public Mine() { long[] n = {0}; g = () -> n; } | g.get()[0]++;
          final java.util.List<long[]> all = java.util.List.of(new long[1]); | for (long[] a : all) a[0]++;
          final long[][] all = {{0}}; | all.clone()[0][0]++;
          final Runnable[] r = new Runnable[2]; static Runnable make() { long[] n = {0}; return () -> n[0]++; } public Mine() { java.util.Arrays.setAll(r, i -> make()); } | r[0].run();
          final Runnable r; public Mine() { java.util.function.Supplier<Runnable> s = () -> { long[] n = {0}; return () -> n[0]++; }; r = s.get(); } | r.run();
          interface Step { void run(long[] a); } static void with(long[] a, Step s) { s.run(a); } final long[] seen = {0}; | with(seen, a -> a[0]++);
          """)
  void stateBehindALambdaIsNotAdmittedThoughALoggedJarStillLoads(String members, String onTick)
      throws IOException {
    StrategyCode code = code(members, onTick);
    assertThatThrownBy(() -> code.admit("Mine")).hasMessageContaining("keep what changes in state");
    assertThat(code.create("Mine")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          interface Make { long[] of(long n); } final Make m = n -> new long[] {n}; | m.of(1)[0]++;
          interface Make { long[] of(long n); } static long[] pair(long n) { return new long[] {n, 0}; } final Make m = Mine::pair; | java.util.Arrays.sort(m.of(1));
          final java.util.function.Consumer<long[]> sort = java.util.Arrays::sort; | sort.accept(new long[] {2, 1});
          interface Step { void run(long[] a, long[] b); } static void with(long[] a, long[] b, Step s) { s.run(a, b); } final long[] in = {1}; | with(in, new long[1], (a, b) -> b[0] = a[0]);
          final java.util.List<long[]> all = java.util.List.of(new long[1]); | for (long[] a : all) a.clone()[0]++;
          final long[][] all = {{0}}; | long[][] deep = all.clone(); deep[0] = deep[0].clone(); deep[0][0]++;
          final String text = "12,".repeat(20_000); | for (int at = 0; at >= 0; ) at = text.indexOf(',', at + 1);
          '' | if (!String.join("-", "a,b,,".split(",")).replaceAll("b+", "c").replaceFirst("a", "d").matches("d-c")) throw new IllegalStateException();
          interface Text { java.util.function.BiPredicate<String, String> HAS = String::contains; } | if (!Text.HAS.test("ab", "b")) throw new IllegalStateException();
          """)
  void codeThatKeepsNothingIsAdmitted(String members, String onTick) throws IOException {
    assertThat(afterOneTick(code(members, onTick).admit("Mine"), 2).fault()).isEmpty();
  }

  @Test
  @ExpectedToFail("W37: the check loses track of an array that is put into another")
  void stateThatIsChangedThroughAnotherArrayIsNotAdmitted() throws IOException {
    StrategyCode code = code("final long[] seen = {0};", "long[][] all = {seen}; all[0][0]++;");
    assertThatThrownBy(() -> code.admit("Mine")).hasMessageContaining("keep what changes in state");
  }

  @Test
  void aTableThatIsOnlyReadIsHeldOnce() throws IOException {
    StrategyCode code =
        code(
            "static final double[][] WEIGHTS = {{1, 2}};"
                + " static double sum(long n, double[] row) { for (double w : row) { n += (long) w; } return n; }",
            "for (double[] row : WEIGHTS) { sum((long) WEIGHTS[0][1], row); }");
    assertThat(code.create("Mine")).hasSameClassAs(code.create("Mine"));
  }

  @Test
  void aLambdaMayAddUpInALocalArray() throws IOException {
    String sum = "long[] sum = {0}; java.util.List.of(1L, 2L).forEach(x -> sum[0] += x);";
    StrategyCode code =
        code(
            "long n; public void declare(Setup s) { " + sum + " n = sum[0]; }",
            sum + "if (sum[0] != n) throw new IllegalStateException();");
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).isEmpty();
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
          '' | while (true) {} | too many steps
          '' | for (int i = 0; i < 9; i++) try { while (true) {} } catch (Throwable t) {} | too many steps
          '' | while (true) { long[] garbage = new long[100_000]; } | too many steps
          '' | String s = "x"; while (true) { s = s + s; } | too many steps
          '' | long[] a = {1}; while (true) { a = java.util.Arrays.copyOf(a, 2 * a.length); } | too many steps
          '' | long[][] grid = new long[100_000][100_000]; | too many steps
          '' | "x".repeat(2_000_000_000); | too many steps
          '' | Object[] huge = new Object[2_000_000_000]; | too many steps
          int a() { return b(); } int b() { return a(); } | a(); | more than 200 nested calls
          void a() { try { a(); } finally { a(); } } | a(); | more than 200 nested calls
          void a() { Runnable r = () -> a(); r.run(); } | a(); | more than 200 nested calls
          """)
  void aRunawayEventIsStoppedAndDiscarded(String members, String bug, String budget)
      throws IOException {
    Replica replica =
        afterTicks(code(members, "context.buy(0, 1, 1); " + bug).create("Mine"), 1, 2);
    assertThat(replica.fault()).isEqualTo("onTick at position 2 took " + budget);
    assertThat(replica.outbox().size()).isZero();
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
            "no such class",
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
