package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.HangGuard;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runaway code faults its own strategy. */
class BudgetsTest extends CompiledStrategies {
  private static final String LONG_TEXTS =
      """
      final String text = "a".repeat(40_000), same = "a".repeat(40_000), upper = "A".repeat(40_000);
      final String blank = " ".repeat(40_000), zeros = "0".repeat(40_000), word = "a".repeat(20_000) + 'b';
      final String name = "a name of more than sixteen letters", all = text + name + name + name.substring(0, 20);
      """;

  @ParameterizedTest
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
          '' | "".matches("(?:a?\\u007cb?)".repeat(50) + "c"); | too many steps
          '' | "ax".replaceAll("ax*+" + "$?".repeat(60) + "c", ""); | too many steps
          '' | "ax".split("ax*+" + "(a?)?".repeat(60) + "c"); | too many steps
          final String text = "a".repeat(40_000); | text.repeat(50_000); | too many steps
          final String text = "a".repeat(50_000); | text.replace("a", text); | too many steps
          final String text = "a".repeat(50_000); | text.replaceAll("a", text); | too many steps
          final String text = "a".repeat(50_000); final String all = "$0".repeat(50_000); | text.replaceFirst("a+", all); | too many steps
          final String text = "a".repeat(50_000); | String.join(text, new String[50_000]); | too many steps
          '' | "a\\nb".indent(2_000_000_000); | too many steps
          '' | java.util.function.IntFunction<String> make = "x"::repeat; make.apply(1_000_000); | too many steps
          '' | java.util.function.BinaryOperator<String> add = String::concat; String s = "x"; for (int i = 0; i < 22; i++) s = add.apply(s, s); | too many steps
          interface Copy { long[] of(long[] a, int n); } | Copy copy = java.util.Arrays::copyOf; copy.of(new long[1], 1_000_000); | too many steps
          '' | "a".repeat(60).matches("(.*a){30}b"); | too many steps
          final long[] table = new long[1_000_000]; | for (int i = 0; i < 1000; i++) java.util.Arrays.equals(table, table); | too many steps
          '' | long[] a = new long[50_000]; for (int i = 0; i < 40_000; i++) java.util.Arrays.fill(a, 1, 50_000, i); | too many steps
          '' | java.math.BigInteger n = java.math.BigInteger.TEN; while (true) { n = n.multiply(n); } | too many steps
          '' | java.math.BigInteger.TEN.pow(500_000_000); | too many steps
          """)
  void aRunawayIsStoppedInsideALibraryToo(String members, String bug, String budget)
      throws Throwable {
    HangGuard.run(
        Duration.ofMinutes(2),
        () -> {
          Replica replica = afterOneTick(code(members, bug).admit("Mine"), Entry.Rules.LATEST);
          assertThat(replica.fault()).isEqualTo("onTick at position 3 took " + budget);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void textsComeOutAsTheJdkMakesThem(int rules) throws IOException {
    String made =
        """
        String.join(";", "a|b)c^d$e".split("[|)^$]")) + "a|b".replaceAll("\\\\|", "-")
            + "A)b".replaceFirst("(?i)(a)\\\\)(B|c)$", "$2$1") + "a|b".split("\\\\Q|\\\\E", 2)[1]
            + "abab".matches("^(?<x>ab)\\\\k<x>\\\\b") + "ab".replace("", ".") + "x".indent(1).repeat(2)
            + String.join(",", java.util.Arrays.asList("p", null))
        """;
    String wanted = "a;b;c;d;ea-bbAbtrue.a.b. x\\n x\\np,null";
    StrategyCode code =
        code(
            "",
            "String s = %s; if (!s.equals(\"%s\")) throw new IllegalStateException(s);"
                .formatted(made, wanted));
    assertThat(afterOneTick(code.admit("Mine"), rules).fault()).isEmpty();
  }

  @Test
  void whatStartedUnderOlderRulesResumesFromASnapshotUnderTheNew() throws IOException {
    StrategyCode code =
        code(
            "public void declare(Setup s) { long[] a = new long[1_000_000];"
                + " for (int i = 0; i < 300; i++) java.util.Arrays.equals(a, a); }",
            "");
    Replica running = afterOneTick(code.create("Mine"), 2);
    long hash = running.hash();
    Replica resumed = TestLog.resumeCopy(running, code.create("Mine"));
    assertThat(resumed.fault()).isEmpty();
    assertThat(resumed.hash()).isEqualTo(hash);
  }

  @Test
  void aSearchThatComparesEveryPlaceIsStopped() throws IOException {
    StrategyCode code =
        code(
            "final String text = \"a\".repeat(40_000), word = \"a\".repeat(20_000) + 'b';",
            "text.contains(word);");
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).contains("too many steps");
  }

  /** Each ends by itself within seconds, but must not be let to. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int i = 0; i < 1000; i++) text.equalsIgnoreCase(upper);",
        "for (int i = 0; i < 1000; i++) text.compareTo(same);",
        "for (int i = 0; i < 1000; i++) java.util.Objects.equals(text, same);",
        "for (int i = 0; i < 1000; i++) ((Object) text).equals(same);",
        "for (int i = 0; i < 1000; i++) String.CASE_INSENSITIVE_ORDER.compare(text, upper);",
        "for (int i = 0; i < 1000; i++) text.regionMatches(true, 0, upper, 0, 40_000);",
        "for (int i = 0; i < 1000; i++) blank.isBlank();",
        "for (int i = 0; i < 1000; i++) Long.parseLong(zeros);",
        "java.util.function.Predicate<String> p = text::endsWith; for (int i = 0; i < 1000; i++) p.test(same);",
        "text.lastIndexOf(word);",
        "text.replace(word, \"\");",
        "\"\".matches(text);",
        "\"\".matches(\"a{0}\" + \"{0,1}\".repeat(26) + 'c');",
        "\"\".matches(\"^{100000000}\");",
        "\"\".matches(\"{100000000}\");",
        "\"\".matches(\"(?i:{100000000})\");",
        "java.math.BigDecimal.ONE.divide(new java.math.BigDecimal(3), new java.math.MathContext(200_000));",
        "new java.math.BigDecimal(3).pow(50_000_000, java.math.MathContext.UNLIMITED);",
        "java.math.BigDecimal.TEN.sqrt(new java.math.MathContext(30_000));",
        "new java.math.BigDecimal(2, new java.math.MathContext(9)).pow(1000).pow(1000);",
        "for (int i = 0; i < 10; i++) new java.math.BigInteger(zeros);",
        "java.util.function.Function<String, Object> f = java.math.BigDecimal::new; for (int i = 0; i < 10; i++) f.apply(zeros);",
        "java.math.BigInteger.ONE.shiftLeft(1500).nextProbablePrime();",
        "var n = java.math.BigInteger.ONE.shiftLeft(8000).setBit(0); n.shiftRight(1).modPow(n, n);"
      })
  void aCallIsChargedForAllThatItMayDo(String bug) throws IOException {
    assertThat(afterOneTick(code(LONG_TEXTS, bug).admit("Mine"), 2).fault())
        .contains("too many steps");
  }

  @Test
  void ordinaryUseOfThoseCallsIsAffordable() throws IOException {
    String work =
        """
        for (int i = 0; i < 30_000; i++) { text.startsWith("ab", i); text.equals("b"); }
        for (int i = 0; i < 1000; i++) { "a|b".split("\\\\|"); text.contains("aa"); }
        var rate = new java.math.BigDecimal("1.0005").pow(252, java.math.MathContext.DECIMAL128);
        new java.math.BigDecimal("0.99999").pow(86_400, java.math.MathContext.DECIMAL64);
        java.util.function.Function<String, java.math.BigInteger> parse = java.math.BigInteger::new;
        if (!parse.apply("1000000000000").nextProbablePrime().isProbablePrime(1)
            || rate.sqrt(java.math.MathContext.DECIMAL64).intValue() != 1
            || all.indexOf(name) != 40_000 || all.lastIndexOf(name) != 40_000 + name.length()
            || all.indexOf(name, 40_040) != -1 || all.lastIndexOf(name, 39_999) != -1) {
          throw new IllegalStateException();
        }
        """;
    StrategyCode code = code(LONG_TEXTS, work);
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).isEmpty();
  }

  /** 2,701 is 37 times 73, and passes the JDK's test for nearly a fifth of its random numbers. */
  @Test
  void aPrimeIsNeverToldByChance() throws IOException {
    String work =
        "for (int i = 0; i < 500; i++) if (java.math.BigInteger.valueOf(2701).isProbablePrime(1))"
            + " throw new IllegalStateException();";
    assertThat(afterOneTick(code("", work).admit("Mine"), 2).fault()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          "ab".repeat(2_000); "(a|b)*"; ''
          "ab".repeat(20_000); "(a|b)*"; ''
          "ab".repeat(8_000); "((((((((a|b))))))))*"; ''
          "a"; "(".repeat(20_000) + "a" + ")".repeat(20_000); ''
          "a"; "(a)" + "b?".repeat(50_000); ''
          "ab".repeat(200_000); "(a|b)*"; onTick at position 3 took too many steps
          """)
  void aPatternEndsAlikeWhateverStackIsLeft(String text, String regex, String fault)
      throws Exception {
    StrategyCode code =
        code(
            "final String text = %s, regex = %s;".formatted(text, regex),
            "if (!text.matches(regex)) throw new IllegalStateException();");
    assertThat(faultsOnTwoStacks(code)).containsOnly(fault);
  }

  @Test
  void aChainOfTheJdksOwnFunctionsEndsAlikeWhateverStackIsLeft() throws Exception {
    List<String> faults =
        faultsOnTwoStacks(
            code(
                "",
                "var f = java.util.function.LongUnaryOperator.identity();"
                    + " for (int i = 0; i < 200_000; i++) f = f.andThen(Math::abs); f.applyAsLong(1);"));
    assertThat(faults).containsOnly(faults.get(0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LongUnaryOperator f = x -> x; | f = f::applyAsLong; | f.applyAsLong(1);
          Own f = () -> {}; | f = f::go; | f.go();
          Predicate<Long> f = x -> true; | f = f.negate(); | f.test(1L);
          Predicate<Long> f = x -> true; UnaryOperator<Predicate<Long>> not = Predicate::not; | f = not.apply(f); | f.test(1L);
          LongConsumer f = x -> {}; | f = f.andThen(x -> {}); | f.accept(1);
          Comparator<Long> f = Long::compare; | f = f.thenComparingLong(x -> x); | f.compare(1L, 1L);
          Comparator<Long> f = Long::compare; | f = Comparator.nullsFirst(f); | f.reversed().compare(1L, 1L);
          Object a = 1, b = 1; | a = List.of(a); b = List.of(b); | a.equals(b);
          Object a = 1, b = 1; | a = Optional.of(a); b = Optional.of(b); | Objects.equals(a, b);
          Object[] a = {}, b = {}; | a = new Object[] {a}; b = new Object[] {b}; | Arrays.deepEquals(a, b);
          """)
  void anyChainThroughTheJdkIsHeldToTheDepth(String start, String link, String use)
      throws Exception {
    String work = "%s for (int i = 0; i < 2_000; i++) { %s } %s".formatted(start, link, use);
    assertThat(faultsOnTwoStacks(code("interface Own { void go(); }", inFull(work))))
        .containsOnly("onTick at position 3 took more than 200 nested calls");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Note(text).equals(new Note(same));",
        "Optional.of(text).equals(Optional.of(same));",
        "List.of(text).contains(same);",
        "List.of(text).containsAll(List.of(same));",
        "Arrays.asList(text, same).sort(null);",
        "Arrays.equals(new String[] {text}, new String[] {same});",
        "Arrays.sort(new String[] {text, same}, 0, 2);",
        "Arrays.binarySearch(new String[] {text}, same);",
        "Arrays.deepEquals(new String[][] {{text}}, new String[][] {{same}});",
        "Predicate.isEqual(text).test(same);",
        "Comparator.comparing(Note::text).compare(new Note(text), new Note(same));"
      })
  void longTextsAreChargedForWhereverTheyLie(String call) throws IOException {
    String bug = "for (int i = 0; i < 1000; i++) " + inFull(call);
    StrategyCode code = code(LONG_TEXTS + "record Note(String text) {}", bug);
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).contains("too many steps");
    assertThat(afterOneTick(code.create("Mine"), 1).fault()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void composedFunctionsAnswerAsTheJdksDo(int rules) throws IOException {
    String members =
        """
        record Note(String text, long size) {}
        static Function<Long, Long> compose(Function<Long, Long> only) { return only; }
        static class Backwards implements Comparator<Long> {
          public int compare(Long a, Long b) { return a.compareTo(b); }
          public Comparator<Long> reversed() { return this; }
        }
        final Comparator<Note> order = Comparator.comparingLong(Note::size).reversed()
            .thenComparing(Note::text, Comparator.nullsFirst(Comparator.naturalOrder()));
        """;
    String work =
        """
        Note[] notes = new Note[2000];
        for (int i = 0; i < notes.length; i++) notes[i] = new Note(i == 7 ? null : "n" + i, i % 8);
        Arrays.sort(notes, order);
        Function<Long, Long> twice = x -> 2 * x;
        Predicate<Object> none = Predicate.isEqual(null);
        Backwards own = (Backwards) new Backwards().reversed();
        Comparator<String> texts = Comparator.nullsLast(Comparator.<String>naturalOrder());
        if (texts.reversed().thenComparingInt(String::length).compare(null, null) != 0
            || !Comparator.naturalOrder().equals(Comparator.reverseOrder().reversed())
            || Comparator.<Long>naturalOrder() != Comparator.<Long>reverseOrder().reversed()
            || order.reversed().reversed() != order
            || !(compose(UnaryOperator.<Long>identity()) instanceof UnaryOperator<?>)
            || !notes[0].equals(new Note(null, 7)) || twice.andThen(twice).compose(twice).apply(1L) != 8
            || none.negate().or(none.and(none)).test(null) == Predicate.isEqual("a").test("b")
            || BinaryOperator.maxBy(own).apply(1L, 2L) != 2
            || !List.of(List.of("a")).contains(List.of("a"))) {
          throw new IllegalStateException();
        }
        """;
    StrategyCode code = code(inFull(members), inFull(work));
    assertThat(afterOneTick(code.admit("Mine"), rules).fault()).isEmpty();
  }

  /** Spells out the packages of the JDK's names, since the code has no imports. */
  private static String inFull(String code) {
    return code.replaceAll("\\b(List|Optional|Objects|Arrays|Comparator)\\b", "java.util.$1")
        .replaceAll("\\b\\w*(Operator|Predicate|Consumer|Function)\\b", "java.util.function.$0");
  }

  @Test
  void longTextsInAListAreChargedForToo() throws IOException {
    String bug =
        "for (int i = 0; i < 1000; i++) java.util.List.of(text).equals(java.util.List.of(same));";
    assertThat(afterOneTick(code(LONG_TEXTS, bug).admit("Mine"), 2).fault())
        .contains("too many steps");
  }

  /** Stands for two JVMs that have compiled different methods, whose frames differ in size. */
  private static List<String> faultsOnTwoStacks(StrategyCode code) throws Exception {
    List<String> faults = new ArrayList<>();
    for (long bytes : List.of(256L << 20, 512L << 10)) {
      Strategy strategy = code.admit("Mine");
      FutureTask<String> run = new FutureTask<>(() -> afterOneTick(strategy, 2).fault());
      new Thread(null, run, "replay", bytes).start();
      faults.add(run.get());
    }
    return faults;
  }

  @Test
  void aLongListOfNamesMayBeMatchedForEachOfThem() throws IOException {
    StrategyCode code =
        code(
            "final String names = \"AAPL|\".repeat(500) + \"MSFT\";",
            "for (int i = 0; i < 500; i++) if (!\"MSFT\".matches(names)) throw new IllegalStateException();");
    assertThat(afterOneTick(code.admit("Mine"), 2).fault()).isEmpty();
  }

  @Test
  void anOlderLogIsNotChargedForWhatAReferenceMakes() throws IOException {
    StrategyCode code =
        code("", "java.util.function.IntFunction<String> f = \"x\"::repeat; f.apply(1_000_000);");
    assertThat(afterOneTick(code.create("Mine"), 1).fault()).isEmpty();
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
}
