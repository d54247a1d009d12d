package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The parts of the JDK that give the same answers in both replicas. All else is refused. */
final class AllowedJdk {
  static final String DIGITS_DIFFER =
      "spells a double with digits that differ between JVMs; use Math.round or new BigDecimal(x)";
  static final String NO_THREADS = "is for threads; do the work in the callback, or set a timer";

  /** Matches {@code owner.member}. */
  private static final Pattern ALLOWED =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Math|StrictMath|String|Enum|Record|Comparable|Iterable|Runnable)\\..*",
              "java/lang/(Number|Long|Integer|Short|Byte|Double|Float|Boolean|Character)\\..*",
              "java/lang/(Throwable|\\w*Exception|\\w*Error)\\.(<init>|addSuppressed)",
              "java/lang/Object\\.(<init>|equals)",
              "java/lang/System\\.arraycopy",
              "java/lang/Class\\.desiredAssertionStatus",
              "java/lang/invoke/(LambdaMetafactory|StringConcatFactory)\\..*",
              "java/lang/runtime/(ObjectMethods|SwitchBootstraps)\\..*",
              "java/math/(BigDecimal|BigInteger|MathContext|RoundingMode)\\..*",
              "java/util/(Objects|Arrays|List|Iterator|Comparator|Optional\\w*|function/\\w+)\\..*",
              "\\[.*\\.clone"));

  /**
   * Members that are refused, even of the allowed classes, and what to say. The pattern matches
   * {@code owner.member}, and may go on to a space and the descriptor.
   */
  private record Advice(Pattern members, String text) {
    Advice(String members, String text) {
      this(Pattern.compile("(" + members + ")( .*)?"), text);
    }
  }

  private static final List<Advice> REFUSED =
      List.of(
          new Advice(
              "java/lang/Math\\.(a?(sin|cos|tan)[h2]?|exp|expm1|log|log10|log1p|pow|cbrt|hypot)",
              "may differ between JVMs; use StrictMath"),
          new Advice(
              "java/lang/\\w+\\.\\w+ToRaw\\w+Bits",
              "shows which NaN a processor made; use doubleToLongBits"),
          new Advice(
              "java/lang/(Double|Float)\\.toString|java/(lang/String|math/BigDecimal)\\.valueOf \\([DF]\\).*"
                  + "|java/util/Arrays\\.toString \\(\\[[DF]\\).*",
              DIGITS_DIFFER),
          new Advice(
              "java/lang/System\\.(nanoTime|currentTimeMillis)|java/time/.*"
                  + "|java/util/(Date|\\w*Calendar)\\..*",
              "reads a clock or a time zone; use Context.timeNs"),
          new Advice(
              "java/lang/\\w*Math\\.random|java/\\S*(Random|UUID)\\w*\\..*|java/.*\\.shuffle",
              "is random; use Setup.random"),
          new Advice(
              "(?!java/lang/(String|Long|Integer|Double)\\.).*\\.(hash|(deep|identity)?[hH]ashCode)",
              "may depend on an object's address; hash the fields yourself"),
          new Advice(
              "java/lang/Object\\.toString|java/util/Arrays\\.(deepToString|toString \\(\\[L.*)"
                  + "|java/util/Optional\\w*\\.toString",
              "may show an object's address; join its fields instead"),
          new Advice(
              "java/lang/(Long\\.getLong|Integer\\.getInteger|Boolean\\.getBoolean|Runtime\\..*"
                  + "|System\\.(getenv|getPropert\\w+|lineSeparator))",
              "depends on the machine; use a parameter"),
          new Advice(
              "java/lang/String\\.(format|formatted|toLowerCase|toUpperCase|getBytes|<init> \\(\\[B.*)",
              "depends on the machine's locale; join strings with +"),
          new Advice("java/lang/String(Builder|Buffer)\\..*", "is mutable; join strings with +"),
          new Advice(
              "java/util/(\\w*(Map|Set|Deque|Queue)|\\w+List|concurrent/atomic/\\w+)\\..*",
              "holds state outside the snapshot; use Setup's arrays, maps and rings"),
          new Advice(
              "java/.*\\.parallel\\w*|java/lang/(Thread\\w*\\..*|Object\\.(wait|notify\\w*))"
                  + "|java/util/(Timer\\w*\\.|concurrent/).*",
              NO_THREADS),
          new Advice("java/util/stream/.*", "is a stream; use a loop"),
          new Advice(
              "java/lang/System\\.(out|err)|java/io/PrintStream\\..*|java/util/logging/.*",
              "prints; keep the value in state, and read it with twinlane replay"),
          new Advice(
              "java/(io|nio|net|sql|lang/Process)[/\\w]*\\..*",
              "is I/O; use a parameter, or attach the file and read it with Setup.data"),
          new Advice(
              "java/lang/(Object\\.getClass|Class(Loader)?\\.(?!desired)\\w+|reflect/.*"
                  + "|invoke/(MethodHandle|VarHandle).*)|sun/.*",
              "is reflection; call the code directly, or use instanceof"),
          new Advice(
              "java/lang/ref/.*", "depends on the garbage collector; use an ordinary reference"),
          new Advice(
              "java/lang/(\\w+\\.(getStackTrace|getMessage)|StackWalker\\..*)",
              "differs between JVMs; tell failures apart by their class"));

  private AllowedJdk() {}

  /** Returns why a strategy may not use a member of a class outside its jar and the API. */
  static Optional<String> objection(Program.Member member) {
    String name = member.owner() + "." + member.name();
    String full = name + " " + member.descriptor();
    Optional<String> advice =
        REFUSED.stream()
            .filter(refused -> refused.members().matcher(full).matches())
            .map(Advice::text)
            .findFirst();
    if (advice.isEmpty() && ALLOWED.matcher(name).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.replace('/', '.')
            + " "
            + advice.orElse(
                "is neither in the jar nor known to be deterministic; write that part yourself,"
                    + " or pack its library into the jar"));
  }
}
