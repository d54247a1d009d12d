package dev.twinlane.engine.sandbox;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.LocalVariablesSorter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Writes calls to the {@link Meter} into one method. Only a method that loops, catches, may recurse
 * or may be called by a library looks the meter up on entry, so straight-line code, as most tick
 * handling is, pays nothing.
 */
final class Metering extends LocalVariablesSorter {
  private static final Type METER = Type.getType(Meter.class);

  private static final String STRING = "java/lang/String";

  private final ChargedReferences references;
  private final boolean holdsMeter;
  private final boolean costsAStep;
  private final Set<Label> passed = new HashSet<>();
  private final Set<Label> handlers = new HashSet<>();
  private boolean atHandler;
  private int meterSlot;
  private int depthSlot;
  private String allocates = "allocate";

  private Metering(
      MethodNode method,
      boolean costsAStep,
      boolean calledBack,
      ChargedReferences references,
      MethodVisitor next) {
    super(Opcodes.ASM9, method.access, method.desc, next);
    this.references = references;
    this.costsAStep = costsAStep;
    holdsMeter = costsAStep || calledBack;
  }

  /** For the method that {@link ChargedReferences} writes in place of a reference. */
  static Metering ofReference(MethodNode method, ChargedReferences references, MethodVisitor next) {
    Metering metering = new Metering(method, false, true, references, next);
    metering.allocates = "allocateByReference";
    return metering;
  }

  /** Returns whether a call of a library costs anything. */
  static boolean isCharged(Program.Member call) {
    return LibraryWork.isCharged(call)
        || makesString(call.owner(), call.descriptor())
        || (call.owner().equals("java/util/Arrays") && call.name().startsWith("copyOf"));
  }

  private static boolean makesString(String owner, String descriptor) {
    return owner.equals(STRING) && descriptor.endsWith(")L" + STRING + ";");
  }

  static byte[] rewrite(ClassNode type, Program program, ClassHierarchy hierarchy) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ChargedReferences references = new ChargedReferences(type);
    Iterator<MethodNode> methods = type.methods.iterator();
    type.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public void visitEnd() {
            references.writeTo(writer);
            super.visitEnd();
          }

          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            MethodNode method = methods.next();
            return new Metering(
                method,
                loops(method)
                    || !method.tryCatchBlocks.isEmpty()
                    || program.mayRecurse(type, method),
                program.isLambdaBody(method) || hierarchy.overridesLibrary(type.name, method),
                references,
                super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        });
    return writer.toByteArray();
  }

  private static boolean loops(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof JumpInsnNode jump
          && method.instructions.indexOf(jump.label) < method.instructions.indexOf(jump)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void visitCode() {
    super.visitCode();
    if (holdsMeter) {
      meterSlot = newLocal(METER);
      depthSlot = newLocal(Type.INT_TYPE);
      call(Opcodes.INVOKESTATIC, "current", "()" + METER.getDescriptor());
      mv.visitInsn(Opcodes.DUP);
      mv.visitVarInsn(Opcodes.ASTORE, meterSlot);
      call(Opcodes.INVOKEVIRTUAL, costsAStep ? "enter" : "enterFromLibrary", "()I");
      mv.visitVarInsn(Opcodes.ISTORE, depthSlot);
    }
  }

  @Override
  public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
    handlers.add(handler);
    super.visitTryCatchBlock(start, end, handler, type);
  }

  @Override
  public void visitLabel(Label label) {
    passed.add(label);
    atHandler = handlers.contains(label);
    super.visitLabel(label);
  }

  @Override
  public void visitFrame(int type, int locals, Object[] local, int stacked, Object[] stack) {
    super.visitFrame(type, locals, local, stacked, stack);
    if (atHandler) {
      // The calls that the exception ended never returned.
      unwind(Opcodes.ICONST_1);
      mv.visitInsn(Opcodes.DUP);
      mv.visitVarInsn(Opcodes.ALOAD, meterSlot);
      mv.visitInsn(Opcodes.SWAP);
      call(Opcodes.INVOKEVIRTUAL, "caught", "(Ljava/lang/Throwable;)V");
    }
  }

  @Override
  public void visitJumpInsn(int opcode, Label target) {
    stepIfBack(target);
    super.visitJumpInsn(opcode, target);
  }

  @Override
  public void visitTableSwitchInsn(int min, int max, Label otherwise, Label... targets) {
    stepIfBack(otherwise, targets);
    super.visitTableSwitchInsn(min, max, otherwise, targets);
  }

  @Override
  public void visitLookupSwitchInsn(Label otherwise, int[] keys, Label[] targets) {
    stepIfBack(otherwise, targets);
    super.visitLookupSwitchInsn(otherwise, keys, targets);
  }

  @Override
  public void visitInsn(int opcode) {
    if (holdsMeter && opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
      unwind(Opcodes.ICONST_0);
    }
    super.visitInsn(opcode);
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    if (opcode == Opcodes.NEWARRAY) {
      chargeAllocation(Opcodes.DUP);
    }
    super.visitIntInsn(opcode, operand);
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    if (opcode == Opcodes.ANEWARRAY) {
      chargeAllocation(Opcodes.DUP);
    }
    super.visitTypeInsn(opcode, type);
    if (opcode == Opcodes.NEW) {
      // Not before it: frames refer to a NEW by the label that stands there.
      chargeAllocation(Opcodes.ICONST_0);
    }
  }

  /** Charges for the two innermost dimensions, and for the arrays that hold them. */
  @Override
  public void visitMultiANewArrayInsn(String descriptor, int dimensions) {
    if (dimensions == 1) {
      chargeAllocation(Opcodes.DUP);
    } else {
      chargeAllocation(Opcodes.DUP2, Opcodes.POP);
      // In floats, so that the product cannot overflow.
      chargeAllocation(
          Opcodes.DUP2, Opcodes.I2F, Opcodes.SWAP, Opcodes.I2F, Opcodes.FMUL, Opcodes.F2I);
    }
    super.visitMultiANewArrayInsn(descriptor, dimensions);
  }

  /** Charges for the JDK's ways to make an array or a string of any size. */
  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    switch (owner.startsWith("[") ? name : owner + "." + name) {
      case "clone" -> chargeAllocation(Opcodes.DUP, Opcodes.ARRAYLENGTH);
      case "java/lang/String.repeat" -> chargeAllocation(Opcodes.DUP);
      case "java/util/Arrays.copyOf", "java/util/Arrays.copyOfRange" -> {
        if (descriptor.contains("II)")) {
          chargeAllocation(Opcodes.DUP2, Opcodes.SWAP, Opcodes.ISUB);
        } else if (descriptor.contains("I)")) {
          chargeAllocation(Opcodes.DUP);
        }
      }
      default -> {}
    }
    Program.Member call = new Program.Member(owner, name, descriptor);
    LibraryWork.call(mv, opcode, call, isInterface, this::newLocalMapping);
    references.chargeResult(mv, call);
    if (makesString(owner, descriptor)) {
      chargeString();
    }
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle maker, Object... arguments) {
    if (maker.getOwner().endsWith("/ObjectMethods") && name.equals("equals")) {
      LibraryWork.chargeComponents(mv, arguments);
    }
    super.visitInvokeDynamicInsn(name, descriptor, maker, arguments);
    if (maker.getOwner().endsWith("/StringConcatFactory")) {
      chargeString();
    }
  }

  private void chargeString() {
    mv.visitInsn(Opcodes.DUP);
    mv.visitMethodInsn(Opcodes.INVOKEVIRTUAL, STRING, "length", "()I", false);
    chargeAllocation();
  }

  private void stepIfBack(Label target, Label... others) {
    if (passed.contains(target) || Arrays.stream(others).anyMatch(passed::contains)) {
      if (holdsMeter) {
        mv.visitVarInsn(Opcodes.ALOAD, meterSlot);
      } else {
        call(Opcodes.INVOKESTATIC, "current", "()" + METER.getDescriptor());
      }
      call(Opcodes.INVOKEVIRTUAL, "step", "()V");
    }
  }

  private void chargeAllocation(int... pushLength) {
    Arrays.stream(pushLength).forEach(mv::visitInsn);
    call(Opcodes.INVOKESTATIC, allocates, "(I)V");
  }

  private void unwind(int pushLevelsToKeep) {
    mv.visitVarInsn(Opcodes.ALOAD, meterSlot);
    mv.visitVarInsn(Opcodes.ILOAD, depthSlot);
    mv.visitInsn(pushLevelsToKeep);
    mv.visitInsn(Opcodes.IADD);
    call(Opcodes.INVOKEVIRTUAL, "unwindTo", "(I)V");
  }

  private void call(int opcode, String name, String descriptor) {
    mv.visitMethodInsn(opcode, METER.getInternalName(), name, descriptor, false);
  }
}
