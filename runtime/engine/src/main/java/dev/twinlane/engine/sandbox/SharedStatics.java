package dev.twinlane.engine.sandbox;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds whether one strategy could change another of its class, through an object that a static
 * field holds. It could, unless each such field holds a constant, or a flat table of constants that
 * is only ever read where it lies.
 */
final class SharedStatics {
  private static final Pattern CONSTANT =
      Pattern.compile(
          "\\w|Ljava/(lang/(String|Boolean|Byte|Character|Short|Integer|Long|Float|Double)|math/\\w+);");

  private static final Pattern READS_TABLE =
      Pattern.compile("\\[.*\\.clone|java/util/Arrays\\.(binarySearch|copyOf\\w*|equals)");

  private final Program program;
  private final ClassHierarchy family;

  private SharedStatics(Program program) {
    this.program = program;
    family = new ClassHierarchy(program);
  }

  static boolean mayChange(Program program) {
    return new SharedStatics(program).mayChange();
  }

  private boolean mayChange() {
    TableUses uses = new TableUses();
    for (ClassNode type : program.classes()) {
      for (FieldNode field : type.fields) {
        if (isStatic(field) && (field.access & Opcodes.ACC_SYNTHETIC) == 0) {
          boolean table = field.desc.startsWith("[");
          if (!isConstant(field.desc.substring(table ? 1 : 0))) {
            return true;
          } else if (table) {
            uses.tables.add(field.name + field.desc);
          }
        }
      }
    }
    for (ClassNode type : program.classes()) {
      for (MethodNode method : type.methods) {
        if (!method.name.equals("<clinit>")
            && Arrays.stream(method.instructions.toArray()).anyMatch(uses::loadsTable)) {
          Program.analyze(type, method, uses);
        }
      }
    }
    return uses.beyondReading;
  }

  private boolean isConstant(String descriptor) {
    return CONSTANT.matcher(descriptor).matches()
        || isPlainEnum(Type.getType(descriptor).getInternalName());
  }

  /** A constant with a body has a class of its own, whose fields count too. */
  private boolean isPlainEnum(String name) {
    if (!program.has(name)) {
      return ClassHierarchy.platformClass(name).filter(Class::isEnum).isPresent();
    }
    return program.reached(name).filter(type -> (type.access & Opcodes.ACC_ENUM) != 0).isPresent()
        && program.classes().stream()
            .filter(type -> family.line(type.name).contains(name))
            .flatMap(type -> type.fields.stream())
            .filter(field -> !isStatic(field))
            .allMatch(
                field ->
                    (field.access & Opcodes.ACC_FINAL) != 0
                        && CONSTANT.matcher(field.desc).matches());
  }

  private static boolean isStatic(FieldNode field) {
    return (field.access & Opcodes.ACC_STATIC) != 0;
  }

  /** Follows static tables through local variables, to whatever takes them. */
  private static final class TableUses extends SourceInterpreter {
    final Set<String> tables = new HashSet<>();
    boolean beyondReading;

    TableUses() {
      super(Opcodes.ASM9);
    }

    boolean loadsTable(AbstractInsnNode instruction) {
      return instruction instanceof FieldInsnNode field
          && field.getOpcode() == Opcodes.GETSTATIC
          && tables.contains(field.name + field.desc);
    }

    private void note(AbstractInsnNode use, List<? extends SourceValue> given) {
      int opcode = use.getOpcode();
      boolean reads =
          opcode == Opcodes.ARRAYLENGTH
              || (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
              || (use instanceof MethodInsnNode call
                  && READS_TABLE.matcher(call.owner + "." + call.name).matches());
      beyondReading |=
          !reads
              && given.stream().flatMap(value -> value.insns.stream()).anyMatch(this::loadsTable);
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
