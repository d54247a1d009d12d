package dev.twinlane.engine.sandbox;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Follows static arrays and their rows through local variables and the jar's own calls, to whatever
 * takes them. Anything but reading an element may change them.
 */
final class TableUses {
  private static final Pattern READS_ROW =
      Pattern.compile("\\[.*\\.clone|java/util/Arrays\\.(binarySearch|copyOf\\w*|equals)");

  private record Argument(MethodNode method, int place) {}

  private final Program program;
  private final ClassHierarchy hierarchy;
  private final Set<String> tables;
  private final Map<Argument, AbstractInsnNode> arguments = new HashMap<>();

  /** For each source of a table or a row, how many dimensions that may have. */
  private final Map<AbstractInsnNode, Integer> dimensions = new HashMap<>();

  private boolean grew = true;
  private boolean beyondReading;

  /** {@code tables} has each field's name and descriptor, joined. */
  TableUses(Program program, ClassHierarchy hierarchy, Set<String> tables) {
    this.program = program;
    this.hierarchy = hierarchy;
    this.tables = tables;
  }

  boolean onlyRead() {
    while (grew && !beyondReading) {
      grew = false;
      for (ClassNode type : program.classes()) {
        for (MethodNode method : type.methods) {
          if (!method.name.equals("<clinit>")) {
            Program.analyze(type, method, new Follower(method));
          }
        }
      }
    }
    return !beyondReading;
  }

  private AbstractInsnNode argument(MethodNode method, int place) {
    return arguments.computeIfAbsent(
        new Argument(method, place), first -> new InsnNode(Opcodes.NOP));
  }

  private int dimensionsOf(SourceValue value) {
    return value.insns.stream()
        .mapToInt(source -> dimensions.getOrDefault(source, 0))
        .max()
        .orElse(0);
  }

  private void raise(AbstractInsnNode source, int count) {
    if (count > dimensions.getOrDefault(source, 0)) {
      dimensions.put(source, count);
      grew = true;
    }
  }

  private void note(AbstractInsnNode use, List<? extends SourceValue> given) {
    int opcode = use.getOpcode();
    int most = given.stream().mapToInt(this::dimensionsOf).max().orElse(0);
    if (most == 0 || opcode == Opcodes.ARRAYLENGTH) {
      return;
    }
    if (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD) {
      raise(use, most - 1);
    } else if (use instanceof MethodInsnNode call && runsOnlyTheJarsCode(call)) {
      for (MethodNode target : hierarchy.targets(Program.members(call).get(0))) {
        for (int place = 0; place < given.size(); place++) {
          raise(argument(target, place), dimensionsOf(given.get(place)));
        }
      }
    } else {
      beyondReading |=
          most > 1
              || !(use instanceof MethodInsnNode call
                  && READS_ROW.matcher(call.owner + "." + call.name).matches());
    }
  }

  /** An interface's method may be a lambda's. */
  private boolean runsOnlyTheJarsCode(MethodInsnNode call) {
    Program.Member member = Program.members(call).get(0);
    return call.getOpcode() != Opcodes.INVOKEINTERFACE
        && program.has(call.owner)
        && hierarchy.foreign(member).isEmpty()
        && !hierarchy.targets(member).isEmpty();
  }

  private final class Follower extends SourceInterpreter {
    private final MethodNode method;
    private int nextArgument;

    Follower(MethodNode method) {
      super(Opcodes.ASM9);
      this.method = method;
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), argument(method, nextArgument++));
    }

    @Override
    public SourceValue newOperation(AbstractInsnNode load) {
      if (load instanceof FieldInsnNode field && tables.contains(field.name + field.desc)) {
        raise(load, Type.getType(field.desc).getDimensions());
      }
      return super.newOperation(load);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode copy, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode use, SourceValue value) {
      note(use, List.of(value));
      return super.unaryOperation(use, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode use, SourceValue first, SourceValue second) {
      note(use, List.of(first, second));
      return super.binaryOperation(use, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
        AbstractInsnNode use, SourceValue first, SourceValue second, SourceValue third) {
      note(use, List.of(first, second, third));
      return super.ternaryOperation(use, first, second, third);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode use, List<? extends SourceValue> given) {
      note(use, given);
      return super.naryOperation(use, given);
    }
  }
}
