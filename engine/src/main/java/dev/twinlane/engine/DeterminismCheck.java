package dev.twinlane.engine;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds code that could make two replicas differ. It guards against mistakes, not against an author
 * who sets out to get round it.
 */
final class DeterminismCheck {
  private static final String USE_STATE = "; keep what changes in state from declare()";

  private final Program program;
  private final Set<String> problems = new LinkedHashSet<>();

  private DeterminismCheck(Program program) {
    this.program = program;
  }

  /** Returns one line for each problem, with its class, method and line. */
  static List<String> problems(Program program) {
    DeterminismCheck check = new DeterminismCheck(program);
    program.classes().forEach(type -> type.methods.forEach(method -> check.check(type, method)));
    return List.copyOf(check.problems);
  }

  private void check(ClassNode type, MethodNode method) {
    String place = type.name.replace('/', '.') + "." + method.name;
    if ((method.access & Opcodes.ACC_NATIVE) != 0) {
      problems.add(place + " is native");
    }
    Frame<SourceValue>[] frames = trace(type, method);
    String line = "";
    for (int i = 0; i < frames.length; i++) {
      AbstractInsnNode instruction = method.instructions.get(i);
      if (instruction instanceof LineNumberNode number) {
        line = " line " + number.line;
      }
      String prefix = place + line + ": ";
      for (Program.Member member : Program.members(instruction)) {
        boolean own = program.has(member.owner()) || JarLoader.isApi(member.owner());
        // A call names an enum's own class, though its hashCode is the JDK's.
        if (own ? member.name().equals("hashCode") : !member.name().isEmpty()) {
          AllowedJdk.objection(member).ifPresent(objection -> problems.add(prefix + objection));
        }
      }
      for (FieldInsnNode field : fieldsChanged(instruction, frames[i])) {
        if (!mayChange(method, field)) {
          problems.add(prefix + "changes the field " + field.name + USE_STATE);
        }
      }
    }
  }

  /** Fields may be set only by code that runs again, in the same way, when a replica resumes. */
  private static boolean mayChange(MethodNode method, FieldInsnNode field) {
    boolean isStatic =
        field.getOpcode() == Opcodes.PUTSTATIC || field.getOpcode() == Opcodes.GETSTATIC;
    return method.name.equals("<clinit>")
        || (!isStatic && (method.name.equals("<init>") || method.name.equals("declare")));
  }

  /** Returns the field that an instruction sets, or those whose array it may store into. */
  private static List<FieldInsnNode> fieldsChanged(
      AbstractInsnNode instruction, @Nullable Frame<SourceValue> before) {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
      return List.of((FieldInsnNode) instruction);
    }
    if (before == null || opcode < Opcodes.IASTORE || opcode > Opcodes.SASTORE) {
      return List.of();
    }
    // A store takes the array, the index and the value.
    return before.getStack(before.getStackSize() - 3).insns.stream()
        .filter(FieldInsnNode.class::isInstance)
        .map(FieldInsnNode.class::cast)
        .sorted(Comparator.comparing(field -> field.name))
        .toList();
  }

  /** Works out where each value came from, looking through local variables and nested arrays. */
  private static Frame<SourceValue>[] trace(ClassNode type, MethodNode method) {
    SourceInterpreter origins =
        new SourceInterpreter(Opcodes.ASM9) {
          @Override
          public SourceValue copyOperation(AbstractInsnNode copy, SourceValue value) {
            return value;
          }

          @Override
          public SourceValue binaryOperation(
              AbstractInsnNode operation, SourceValue first, SourceValue second) {
            return operation.getOpcode() == Opcodes.AALOAD
                ? first
                : super.binaryOperation(operation, first, second);
          }
        };
    try {
      return new Analyzer<>(origins).analyze(type.name, method);
    } catch (AnalyzerException e) {
      throw new LinkageError(type.name + "." + method.name + " is not valid bytecode", e);
    }
  }
}
