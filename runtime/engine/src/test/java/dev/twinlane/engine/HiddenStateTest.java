package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No state lies outside the snapshot, or is shared between strategies. */
class HiddenStateTest extends CompiledStrategies {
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
          final long[][] all = {{0}}; | long[][] deep = all.clone(); for (int i = 0; i < deep.length; i++) deep[i] = deep[i].clone(); deep[0][0]++;
          final long[][] all = {{0}}; | long[][] deep = all.clone(); java.util.Arrays.setAll(deep, i -> all[i].clone()); deep[0][0]++;
          final long[] in = {1}; | long[][] all = {in}; long[][] sums = new long[1][1]; sums[0][0] += all[0][0];
          final long[] in = {1}; | java.util.Optional.of(in).map(a -> a.clone()).ifPresent(a -> java.util.List.of(new long[1]).forEach(b -> b[0]++));
          static long[] same(long[] a) { return java.util.Objects.requireNonNull(a); } static long[] checked(long[] a) { return same(a); } final long[] in = {1}; | checked(new long[1])[0] = checked(in)[0];
          static class Sum { final long[] a; Sum(long[] in) { a = in.clone(); a[0]++; } } final Sum first = new Sum(new long[1]); | new Sum(first.a);
          final long[] in = {2, 1}; | Integer[] order = {0, 1}; java.util.Arrays.sort(order, java.util.Comparator.comparingLong(i -> in[i]));
          final long[] in = {1}; | long[][] all = {in}; java.util.function.UnaryOperator<long[]> copy = a -> a.clone(); copy.apply(all[0])[0]++;
          static final java.util.Comparator<long[]> BY = java.util.Comparator.comparing(r -> r[0]); | long[][] rows = {{2}, {1}}; java.util.Arrays.sort(rows, BY); rows[0][0]--;
          static final java.util.function.Function<Long, long[]> ROW = n -> new long[] {n}; static final java.util.function.Function<Long, Long> NEXT = ROW.andThen(a -> ++a[0]); | NEXT.apply(1L);
          static final long[] PRIOR = {1}; | long[][] steps = new long[3][]; steps[0] = PRIOR; for (int t = 1; t < 3; t++) { steps[t] = new long[1]; steps[t][0] += steps[t - 1][0]; }
          final String text = "12,".repeat(20_000); | for (int at = 0; at >= 0; ) at = text.indexOf(',', at + 1);
          '' | if (!String.join("-", "a,b,,".split(",")).replaceAll("b+", "c").replaceFirst("a", "d").matches("d-c")) throw new IllegalStateException();
          interface Text { java.util.function.BiPredicate<String, String> HAS = String::contains; } | if (!Text.HAS.test("ab", "b")) throw new IllegalStateException();
          """)
  void codeThatKeepsNothingIsAdmitted(String members, String onTick) throws IOException {
    assertThat(afterOneTick(code(members, onTick).admit("Mine"), 2).fault()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '' | long[][] all = {seen}; all[0][0]++;
          final char[] last = {0}; | Character.toChars(65, last, 0);
          static long[][] wrap(long[] a) { return new long[][] {a}; } | wrap(seen)[0][0]++;
          static void put(Object[] into, Object a) { into[0] = a; } | Object[] all = new Object[1]; put(all, seen); ((long[]) all[0])[0]++;
          '' | long[][] all = new long[1][]; java.util.Arrays.fill(all, seen); all[0][0]++;
          '' | long[][] all = new long[1][]; java.util.Arrays.setAll(all, i -> seen); all[0][0]++;
          '' | long[][] all = new long[1][]; java.util.Arrays.asList(all).set(0, seen); all[0][0]++;
          final long[][] grid = new long[1][1]; | long[][] all = new long[1][]; System.arraycopy(grid, 0, all, 0, 1); all[0][0]++;
          '' | long[][] all = new long[1][]; java.util.List.of(seen, seen).toArray(all)[0][0]++;
          '' | java.util.Optional.<long[]>empty().orElseGet(() -> seen)[0]++;
          '' | java.util.Optional.of(1).flatMap(x -> java.util.Optional.of(seen)).get()[0]++;
          static class Helper { Helper(Mine m) { m.seen[0]++; } } | new Helper(this);
          static class Helper { final long[] a; Helper(long[] given) { a = given; a[0]++; } } | new Helper(seen);
          static class Helper { Helper(Mine m) { m.seen[0]++; } } final java.util.function.Consumer<Mine> make = Helper::new; | make.accept(this);
          static class Oops extends RuntimeException { final long[] a; Oops(long[] a) { this.a = a; } } | try { throw new Oops(seen); } catch (Oops e) { long[][] all = {e.a}; all[0][0]++; }
          final java.util.Comparator<long[]> by = java.util.Comparator.comparingLong(a -> a[0]++); | by.reversed().compare(seen, seen);
          public String toString() { long[][] all = {seen}; return "" + all[0][0]++; } | String s = "" + this;
          class Adder implements java.util.function.Consumer<long[]> { public void accept(long[] a) { a[0]++; } } | java.util.List.of(seen, seen).forEach(new Adder());
          final java.util.function.Consumer<long[]> sort = java.util.Arrays::sort; | java.util.List.of(seen, seen).forEach(sort.andThen(sort));
          """)
  void stateThatIsChangedByAnotherWayIsNotAdmitted(String members, String onTick)
      throws IOException {
    StrategyCode code = code("final long[] seen = {0}; " + members, onTick);
    assertThatThrownBy(() -> code.admit("Mine")).hasMessageContaining("keep what changes in state");
    assertThat(code.create("Mine")).isNotNull();
  }

  @Test
  void aTreeOfManyClassesIsFollowedWithinBounds() throws IOException {
    StringBuilder members =
        new StringBuilder("interface Node { void add(long[] sum); Node copy(); }");
    StringBuilder parse = new StringBuilder("static Node parse(int n) {");
    for (int i = 0; i < 40; i++) {
      members.append(
          """
          record N#(Node a, Node b) implements Node {
            public void add(long[] sum) { sum[0]++; a.add(sum); b.add(sum); }
            public Node copy() { return new N#(a.copy(), b.copy()); }
          }
          """
              .replace("#", Integer.toString(i)));
      parse.append("if (n == %d) return new N%d(parse(n + 1), parse(n + 2));".formatted(i, i));
    }
    members.append(parse).append("return null; } final long[] seen = {0}; Node root;");
    members.append("public void declare(Setup s) { root = parse(38).copy(); }");
    assertThat(code(members.toString(), "root.add(new long[1]);").admit("Mine")).isNotNull();
    StrategyCode hiding = code(members.toString(), "long[][] all = {seen}; root.add(all[0]);");
    assertThatThrownBy(() -> hiding.admit("Mine")).hasMessageContaining("keep what changes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "long[][] copy = all.clone(); copy[0] = copy[0].clone(); copy[1][0]++;",
        "long[][] both = {all[0], new long[1]}; both[0][0]++;",
        "long[][] rows = new long[9][]; int last = 8; rows[0] = new long[1]; rows[last] = all[0];"
            + " java.util.Arrays.fill(rows[last], 1);",
        "Object[] both = {new long[1], all}; ((long[][]) both[1])[0] = null;"
      })
  void stateThatIsChangedThroughAPartlyDeepCopyIsNotAdmitted(String change) throws IOException {
    StrategyCode code = code("final long[][] all = {{0}, {0}};", change);
    assertThatThrownBy(() -> code.admit("Mine")).hasMessageContaining("keep what changes in state");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "both[1][0]++;",
        "add(both, 1);",
        "int i = 0; i++; both[i][0]++;",
        "for (int i = 0; i < 1; i++) both[i] = both[i].clone(); both[0][0]++;",
        "java.util.Arrays.sort(both, (a, b) -> a.length - b.length); both[0][0]++;",
        "java.util.Arrays.asList(both).sort((a, b) -> a.length - b.length); both[0][0]++;",
        "java.util.Arrays.asList(both).set(0, both[1]); both[0][0]++;",
        "System.arraycopy(both, 1, both, 0, 1); both[0][0]++;",
        "java.util.Arrays.copyOfRange(both, 1, 2)[0][0]++;"
      })
  void aNewRowBesideAFieldsMayBeChanged(String change) throws IOException {
    StrategyCode code =
        code(
            "final long[] prior = {0, 0};"
                + " static void add(long[][] rows, int i) { if (i < 0) { i = 0; } rows[i][0]++; }",
            "long[][] both = {prior, new long[1]}; " + change);
    assertThat(code.admit("Mine")).isNotNull();
  }

  /** The check cannot tell which row a computed index means. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          final long[] kept = {0}; | long[] | new long[1] | [0]++
          final double[] kept = {0}; | double[] | new double[1] | [0] = -0.0
          static final int[] kept = {0}; | int[] | new int[1] | [0]++
          final boolean[] kept = {false}; | boolean[] | new boolean[1] | [0] = true
          final String[] kept = {"a"}; | String[] | new String[1] | [0] = "b"
          final Long[] kept = {1L}; | Long[] | new Long[1] | [0] = 2L
          """)
  void stateThatTheCheckMissesIsFoundOnceItChanges(
      String member, String type, String fresh, String change) throws IOException {
    StrategyCode code =
        code(
            member + " final Object[] all = {null, kept};",
            "Object[] rows = all.clone(); rows[0] = %s; ((%s) rows[all.length - 1])%s;"
                .formatted(fresh, type, change));

    assertThat(afterTicks(code.admit("Mine")).hiddenState()).isEmpty();
    assertThat(afterOneTick(code.admit("Mine"), 3).hiddenState()).isPresent();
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
    Replica replica = afterOneTick(code.admit("Mine"), 2);
    assertThat(replica.fault()).isEmpty();
    assertThat(replica.hiddenState()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "W37: the check cannot tell which row a computed index means",
      withExceptions = KnownBug.class)
  void aWriteThroughAComputedIndexIsNotAdmitted() throws IOException {
    StrategyCode code =
        code(
            "final long[][] all = {{0}, {0}};",
            "long[][] rows = all.clone(); rows[0] = rows[0].clone(); rows[all.length - 1][0]++;");

    KnownBug.shows(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> code.admit("Mine"))
                .hasMessageContaining("keep what changes in state"));
  }
}
