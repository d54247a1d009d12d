package dev.twinlane.engine.sandbox;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/**
 * The members of the {@linkplain AllowedJdk allowed classes} that only new code is refused. Code
 * that is in a log already must still load.
 */
final class UnportableJdk {
  /** What Java 18 to 25 have added. It matches as {@link AllowedJdk}'s patterns do. */
  private static final Pattern ADDED =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/\\w*Math\\.(TAU|clamp|ceil(Div|Mod)\\w*|(divide|floorDiv|pow)Exact|unsigned\\w+) .*",
              "java/lang/(Integer|Long)\\.(compress|expand) .*",
              "java/lang/Float\\.\\w*[fF]loat16\\w* .*",
              "java/lang/Character\\.(isEmoji\\w*|isExtendedPictographic) .*",
              "java/lang/String\\.(splitWithDelimiters .*|indexOf \\((I|Ljava/lang/String;)II\\)I)",
              "java/lang/(Match|WrongThread)Exception\\..*",
              "java/math/BigDecimal\\.TWO .*",
              "java/util/Objects\\.toIdentityString .*",
              "java/util/List\\.((add|get|remove)(First|Last)|reversed) .*"));

  private UnportableJdk() {}

  /** Returns why new code may not use a member that {@link AllowedJdk} admits. */
  static Optional<String> objection(Program.Member member) {
    String name = member.owner() + "." + member.name();
    String advice = "";
    if (name.equals("java/lang/Math.copySign")) {
      advice = "shows which NaN a processor made; use StrictMath.copySign";
    } else if (ADDED.matcher(name + " " + member.descriptor()).matches() || isMissing(member)) {
      advice = "is not in Java 17; compile with --release 17";
    }
    return advice.isEmpty() ? Optional.empty() : Optional.of(name.replace('/', '.') + " " + advice);
  }

  /** Both twins' workers check new code, so this finds what a still later Java has added. */
  private static boolean isMissing(Program.Member member) {
    if (member.owner().startsWith("[") || member.name().equals("<init>")) {
      return false;
    }
    String wanted = member.name() + member.descriptor();
    return Stream.concat(
            ClassHierarchy.platformClass(member.owner()).stream(), Stream.of(Object.class))
        .flatMap(
            type ->
                Stream.concat(
                    Stream.concat(
                            Arrays.stream(type.getMethods()),
                            Arrays.stream(type.getDeclaredMethods()))
                        .map(method -> method.getName() + Type.getMethodDescriptor(method)),
                    Arrays.stream(type.getFields())
                        .map(field -> field.getName() + Type.getDescriptor(field.getType()))))
        .noneMatch(wanted::equals);
  }
}
