package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Writes the charge for a call of the JDK or the API whose time grows with its arguments. */
final class LibraryWork {
  private static final Pattern PASSES =
      Pattern.compile(
          "java/util/Arrays\\.(?!binarySearch|asList|copyOf).*"
              + "|java/(util/List|util/Collection|lang/Iterable)\\.(contains.*|.*[iI]ndexOf|equals|forEach|sort|toArray|copyOf|replaceAll)"
              + "|java/lang/String\\.(contains|.*[iI]ndexOf|replace|toCharArray)"
              + "|java/lang/System\\.arraycopy|java/math/Big.*\\.(?!<init>).*"
              + "|dev/twinlane/api/LongMap\\.forEach");

  /** These take the start and the end of a range as their second and third values. */
  private static final Pattern RANGED =
      Pattern.compile("java/util/Arrays\\.\\w+\\(\\[(\\w|L[^;]+;)II.*|.*/LongMap\\.forEach\\(JJ.*");

  /** Those that {@link ChargedStrings} has. */
  private static final Pattern STOOD_IN_FOR =
      Pattern.compile(
          "java/lang/String\\.(indexOf\\((I|Ljava/lang/String;)I\\)I|replace\\(L.*"
              + "|(matches|split|replaceAll|replaceFirst|repeat|indent|join)\\(.*)");

  private static final Pattern GROWS =
      Pattern.compile("java/math/.*\\.(pow|shiftLeft|setBit|setScale|movePoint.*|divide)");

  private LibraryWork() {}

  static boolean isCharged(Program.Member call) {
    return hasStandIn(call) || PASSES.matcher(call.owner() + "." + call.name()).matches();
  }

  private static boolean hasStandIn(Program.Member call) {
    return STOOD_IN_FOR.matcher(call.owner() + "." + call.name() + call.descriptor()).matches();
  }

  /** Writes a call and its charge. {@code newSlot} finds a local variable that no frame names. */
  static void call(
      MethodVisitor code,
      int opcode,
      Program.Member call,
      boolean isInterface,
      ToIntFunction<Type> newSlot) {
    if (hasStandIn(call)) {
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

  /** Leaves the stack as it was. */
  private static void charge(
      MethodVisitor code, int opcode, Program.Member call, ToIntFunction<Type> newSlot) {
    String name = call.owner() + "." + call.name();
    List<Type> types = call.argumentTypes(opcode != Opcodes.INVOKESTATIC);
    int[] slots = types.stream().mapToInt(newSlot).toArray();
    for (int i = slots.length - 1; i >= 0; i--) {
      code.visitVarInsn(types.get(i).getOpcode(Opcodes.ISTORE), slots[i]);
    }
    if (call.name().equals("arraycopy")) {
      loadLong(code, types.get(4), slots[4]);
      meter(code, "pass", "(J)V");
    } else if (RANGED.matcher(name + call.descriptor()).matches()) {
      loadLong(code, types.get(2), slots[2]);
      loadLong(code, types.get(1), slots[1]);
      code.visitInsn(Opcodes.LSUB);
      meter(code, "pass", "(J)V");
    } else {
      for (int i = 0; i < slots.length; i++) {
        if (types.get(i).getSort() >= Type.ARRAY) {
          code.visitVarInsn(Opcodes.ALOAD, slots[i]);
          meter(code, "passOver", "(Ljava/lang/Object;)V");
        } else if (types.get(i).equals(Type.INT_TYPE) && GROWS.matcher(name).matches()) {
          code.visitVarInsn(Opcodes.ILOAD, slots[i]);
          meter(code, "grow", "(I)V");
        }
      }
    }
    for (int i = 0; i < slots.length; i++) {
      code.visitVarInsn(types.get(i).getOpcode(Opcodes.ILOAD), slots[i]);
    }
  }

  private static void loadLong(MethodVisitor code, Type type, int slot) {
    code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
    if (type.equals(Type.INT_TYPE)) {
      code.visitInsn(Opcodes.I2L);
    }
  }

  private static void meter(MethodVisitor code, String name, String descriptor) {
    code.visitMethodInsn(
        Opcodes.INVOKESTATIC, Type.getInternalName(Meter.class), name, descriptor, false);
  }
}
