package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The JDK's methods that change an argument. */
final class JdkWriters {
  /** Each with the argument's place. A receiver is the first. */
  private static final Map<Pattern, Integer> PLACES =
      Map.of(
          Pattern.compile(
              "java/util/(Arrays\\.(fill|sort|setAll)|Iterator\\.(next|remove|forEachRemaining)"
                  + "|List\\.(set|add|remove|retain|replace|clear|sort)\\w*)"),
          0,
          Pattern.compile("java/util/List\\.toArray"),
          1,
          Pattern.compile("java/lang/System\\.arraycopy"),
          2,
          Pattern.compile("java/lang/String\\.getChars"),
          3);

  private JdkWriters() {}

  /** Returns those of a call's values that it changes. */
  static <T> List<T> changed(Program.Member call, List<T> given) {
    return PLACES.entrySet().stream()
        .filter(writer -> writer.getKey().matcher(call.owner() + "." + call.name()).matches())
        .map(Map.Entry::getValue)
        .filter(place -> place < given.size())
        .map(given::get)
        .toList();
  }
}
