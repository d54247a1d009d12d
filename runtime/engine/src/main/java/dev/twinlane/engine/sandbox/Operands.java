package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Traces each operand in one method to the instructions or arguments that give it, through local
 * variables and casts.
 */
class Operands extends SourceInterpreter {
  private static final int MAX_ARGUMENTS = 256;

  /** Stand-ins for a method's arguments, by place. A receiver is the first. */
  static final List<VarInsnNode> ARGUMENTS =
      IntStream.range(0, MAX_ARGUMENTS).mapToObj(i -> new VarInsnNode(Opcodes.ALOAD, i)).toList();

  private int nextArgument;

  Operands() {
    super(Opcodes.ASM9);
  }

  static List<SourceValue> top(Frame<SourceValue> frame, int count) {
    int size = frame.getStackSize();
    return IntStream.range(size - count, size).mapToObj(frame::getStack).toList();
  }

  /** Returns a call's receiver, if it has one, and its arguments. */
  static List<SourceValue> given(MethodInsnNode call, Frame<SourceValue> before) {
    int receivers = call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1;
    return top(before, Type.getArgumentCount(call.desc) + receivers);
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    VarInsnNode argument = ARGUMENTS.get(nextArgument++);
    return type.getSort() < Type.ARRAY ? newValue(type) : new SourceValue(1, argument);
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode copy, SourceValue value) {
    return value;
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode operation, SourceValue value) {
    return operation.getOpcode() == Opcodes.CHECKCAST
        ? value
        : super.unaryOperation(operation, value);
  }
}
