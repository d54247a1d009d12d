package dev.twinlane.engine;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The parts of the JDK that give the same answers in both replicas. All else is refused. */
final class AllowedJdk {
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

  /** Members of the allowed classes that are refused all the same, and what to say. */
  private record Advice(Pattern members, String text) {
    Advice(String members, String text) {
      this(Pattern.compile(members), text);
    }
  }

  private static final List<Advice> REFUSED =
      List.of(
          new Advice(
              "java/lang/Math\\.(a?(sin|cos|tan)[h2]?|exp|expm1|log|log10|log1p|pow|cbrt|hypot)",
              "may differ between JVMs; use StrictMath"),
          new Advice(
              "java/lang/System\\.(nanoTime|currentTimeMillis)|java/time/.*|java/util/Date\\..*",
              "reads a clock; use Context.timeNs"),
          new Advice(
              "java/lang/\\w*Math\\.random|java/.*(Random|UUID)\\w*\\..*",
              "is random; keep a generator's state in a Cell"),
          new Advice(
              "(?!java/lang/(String|Long|Integer|Double)\\.).*\\.(hash|(deep|identity)?[hH]ashCode)",
              "may depend on an object's address; hash the fields yourself"),
          new Advice(
              "java/lang/(Long\\.getLong|Integer\\.getInteger|Boolean\\.getBoolean)",
              "reads a system property; use a parameter"),
          new Advice(
              "java/lang/String\\.(format|formatted|toLowerCase|toUpperCase|getBytes)",
              "depends on the machine's locale; join strings with +"),
          new Advice("java/.*\\.parallel\\w*", "uses threads; use a loop"),
          new Advice(
              "java/util/(\\w+(List|Map|Set|Deque|Queue)|concurrent/atomic/\\w+)\\..*",
              "holds state outside the snapshot; use Setup's arrays, maps and rings"));

  private AllowedJdk() {}

  /** Returns why a strategy may not use a member of a class outside its jar and the API. */
  static Optional<String> objection(Program.Member member) {
    String name = member.owner() + "." + member.name();
    Optional<String> advice =
        REFUSED.stream()
            .filter(refused -> refused.members().matcher(name).matches())
            .map(Advice::text)
            .findFirst();
    if (advice.isEmpty() && ALLOWED.matcher(name).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.replace('/', '.')
            + " "
            + advice.orElse("is neither in the jar nor known to be deterministic"));
  }
}
