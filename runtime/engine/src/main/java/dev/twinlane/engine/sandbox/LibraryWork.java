package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Writes the charge for a call of the JDK or the API whose time grows with its arguments. */
final class LibraryWork {
  private static final Type FUNCTION = Type.getType(Function.class);
  private static final String STRING = "java/lang/String\\.";
  private static final String LIST = "java/util/(List|Collection)\\.";
  private static final String COMPARES_ARRAYS = "java/util/Arrays\\.(equals|mismatch|compare|sort)";
  private static final String OBJECTS = "\\(\\[L[^;]+;";
  private static final String BIG = "java/math/Big\\w+\\.";

  /** These may pass over each of their arguments. Here and below, the descriptor follows. */
  private static final Pattern PASSES =
      Pattern.compile(
          "java/util/Arrays\\.(?!binarySearch|asList|copyOf).*"
              + "|java/(util/List|util/Collection|lang/Iterable)\\.(contains.*|.*[iI]ndexOf|equals|forEach|sort|toArray|copyOf|replaceAll)\\(.*"
              + "|java/lang/String\\.(.*[iI]ndexOf|replace|toCharArray|isBlank|strip\\w*|trim)\\(.*"
              + "|java/lang/\\w+\\.(parse\\w+|valueOf|decode)\\(Ljava/lang/String;.*"
              + "|java/math/Big\\w+\\.(?!<init>\\([IJD]\\)).*"
              + "|dev/twinlane/api/LongMap\\.forEach.*");

  /** These take the start and the end of a range as their second and third values. */
  private static final Pattern RANGED =
      Pattern.compile(
          "java/util/Arrays\\.(?!binarySearch|copyOf)\\w+\\(\\[(\\w|L[^;]+;)II.*|dev/twinlane/api/LongMap\\.forEach\\(JJ.*"
              + "|java/lang/String\\.(getChars|codePointCount).*");

  /** Those that {@link ChargedStrings} has. */
  private static final Pattern STOOD_IN_FOR =
      Pattern.compile(
          STRING
              + "(indexOf\\(II\\)I|(indexOf|lastIndexOf)\\(Ljava/lang/String;I?\\)I|replace\\(L.*"
              + "|(contains|matches|split|replaceAll|replaceFirst|repeat|indent|join)\\(.*)"
              + "|java/util/function/Predicate\\.isEqual.*");

  /** These compare the keys that a function gives. */
  private static final Pattern KEYED =
      Pattern.compile("java/util/Comparator\\.(thenC|c)omparing\\(Ljava/util/function/Function;.*");

  private static final Pattern GROWS =
      Pattern.compile(
          BIG
              + "(pow(?=\\(I\\))|shiftLeft|(set|clear|flip)Bit|setScale|movePoint\\w+|divide)\\(.*");

  /**
   * A further charge for some calls.
   *
   * @param method its name in {@link WorkPrices}
   * @param places the values that it is given. A receiver is the first, and -1 is the last
   */
  private record Price(Pattern calls, String method, List<Integer> places) {
    Price(String calls, String method, Integer... places) {
      this(Pattern.compile(calls), method, List.of(places));
    }
  }

  private static final List<Price> PRICES =
      List.of(
          new Price("java/lang/System\\.arraycopy.*", "span", -1),
          new Price(STRING + "(regionMatches|offsetByCodePoints).*", "span", -1),
          new Price(
              "java/(lang/(String|Object|Comparable)|util/Objects)\\.((content)?[eE]quals|compareTo|(starts|ends)With).*",
              "compare",
              0,
              1),
          new Price("java/util/Comparator\\.compare\\(.*", "compare", 1, 2),
          new Price(
              "java/(lang/Object|util/(Objects|List|Collection|Optional))\\.equals.*",
              "equate",
              0,
              1),
          new Price("java/util/(Objects|Arrays)\\.deepEquals.*", "deepContents", 0),
          new Price("java/util/Objects\\.compare.*", "compare", 0, 1),
          new Price(LIST + "(contains|indexOf|lastIndexOf)\\(.*", "search", 0, 1),
          new Price(LIST + "containsAll.*", "searchAll", 0, 1),
          new Price(LIST + "sort.*", "contents", 0),
          new Price("java/util/Arrays\\.binarySearch" + OBJECTS + "L.*", "contents", 1),
          new Price("java/util/Arrays\\.binarySearch" + OBJECTS + "II.*", "contents", 3),
          new Price(COMPARES_ARRAYS + OBJECTS + "(?!II).*", "elements", 0),
          new Price(COMPARES_ARRAYS + OBJECTS + "II.*", "elements", 0, 1, 2),
          new Price(BIG + "<init>\\((Ljava/lang/String;|\\[C).*", "parse", 1),
          new Price(BIG + "pow\\(I\\).*", "raise", 0, 1),
          new Price(BIG + "pow\\(IL.*", "raiseRounded", 0, 1, 2),
          new Price(BIG + "modPow.*", "raiseModulo", 1, 2),
          new Price(BIG + "(sqrt|gcd|modInverse).*", "approach", -1),
          new Price(BIG + "(is|next)ProbablePrime.*", "testPrimes", 0));

  private LibraryWork() {}

  static boolean isCharged(Program.Member call) {
    return is(call, STOOD_IN_FOR)
        || is(call, PASSES)
        || is(call, RANGED)
        || is(call, KEYED)
        || PRICES.stream().anyMatch(price -> is(call, price.calls));
  }

  private static boolean is(Program.Member call, Pattern calls) {
    return calls.matcher(call.owner() + "." + call.name() + call.descriptor()).matches();
  }

  /** Writes a call and its charge. {@code newSlot} finds a local variable that no frame names. */
  static void call(
      MethodVisitor code,
      int opcode,
      Program.Member call,
      boolean isInterface,
      ToIntFunction<Type> newSlot) {
    if (is(call, STOOD_IN_FOR)) {
      code.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          Type.getInternalName(ChargedStrings.class),
          call.name(),
          Type.getMethodDescriptor(
              Type.getReturnType(call.descriptor()),
              call.argumentTypes(opcode != Opcodes.INVOKESTATIC).toArray(Type[]::new)),
          false);
      return;
    }
    if (isCharged(call)) {
      charge(code, opcode, call, newSlot);
    }
    code.visitMethodInsn(opcode, call.owner(), call.name(), call.descriptor(), isInterface);
  }

  /** Writes the charge for a record's {@code equals}, whose bootstrap is given its getters. */
  static void chargeComponents(MethodVisitor code, Object[] bootstrapArguments) {
    for (Object argument : bootstrapArguments) {
      if (argument instanceof Handle field
          && field.getTag() == Opcodes.H_GETFIELD
          && field.getDesc().startsWith("L")) {
        code.visitVarInsn(Opcodes.ALOAD, 0);
        code.visitFieldInsn(Opcodes.GETFIELD, field.getOwner(), field.getName(), field.getDesc());
        invoke(code, WorkPrices.class, "contents", "(Ljava/lang/Object;)V");
      }
    }
  }

  /** Leaves the stack as it was. */
  private static void charge(
      MethodVisitor code, int opcode, Program.Member call, ToIntFunction<Type> newSlot) {
    List<Type> types = call.argumentTypes(opcode != Opcodes.INVOKESTATIC);
    int[] slots = types.stream().mapToInt(newSlot).toArray();
    for (int i = slots.length - 1; i >= 0; i--) {
      code.visitVarInsn(types.get(i).getOpcode(Opcodes.ISTORE), slots[i]);
    }
    if (is(call, RANGED)) {
      loadLong(code, types.get(2), slots[2]);
      loadLong(code, types.get(1), slots[1]);
      code.visitInsn(Opcodes.LSUB);
      invoke(code, Meter.class, "pass", "(J)V");
    } else if (is(call, PASSES)) {
      // A constructor's receiver cannot be handed on yet.
      for (int i = call.name().equals("<init>") ? 1 : 0; i < slots.length; i++) {
        if (types.get(i).getSort() >= Type.ARRAY) {
          price(code, "passOver", List.of(i), types, slots);
        } else if (types.get(i).equals(Type.INT_TYPE) && is(call, GROWS)) {
          price(code, "grow", List.of(i), types, slots);
        }
      }
    }
    PRICES.stream()
        .filter(price -> is(call, price.calls))
        .forEach(price -> price(code, price.method, price.places, types, slots));
    for (int i = 0; i < slots.length; i++) {
      code.visitVarInsn(types.get(i).getOpcode(Opcodes.ILOAD), slots[i]);
      if (types.get(i).equals(FUNCTION) && is(call, KEYED)) {
        invoke(code, WorkPrices.class, "keys", Type.getMethodDescriptor(FUNCTION, FUNCTION));
      }
    }
    if (call.name().equals("isProbablePrime")) {
      invoke(code, WorkPrices.class, "certainty", "(I)I");
    }
  }

  private static void price(
      MethodVisitor code, String method, List<Integer> places, List<Type> types, int[] slots) {
    StringBuilder descriptor = new StringBuilder("(");
    for (int place : places) {
      int i = Math.floorMod(place, slots.length);
      code.visitVarInsn(types.get(i).getOpcode(Opcodes.ILOAD), slots[i]);
      descriptor.append(types.get(i).equals(Type.INT_TYPE) ? "I" : "Ljava/lang/Object;");
    }
    invoke(code, WorkPrices.class, method, descriptor + ")V");
  }

  private static void loadLong(MethodVisitor code, Type type, int slot) {
    code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
    if (type.equals(Type.INT_TYPE)) {
      code.visitInsn(Opcodes.I2L);
    }
  }

  static void invoke(MethodVisitor code, Class<?> owner, String name, String descriptor) {
    code.visitMethodInsn(
        Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
  }
}
