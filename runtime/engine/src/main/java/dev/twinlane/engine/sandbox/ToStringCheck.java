package dev.twinlane.engine.sandbox;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** Finds where a value is turned into text that two JVMs could spell differently. */
final class ToStringCheck {
  private static final Pattern PLAIN =
      Pattern.compile(
          "[ZCBSIJ]|Ljava/(lang/(String|Long|Integer|Short|Byte|Boolean|Character)|math/\\w+);");
  private static final Pattern FRACTION = Pattern.compile("[DF]|Ljava/lang/(Double|Float);");
  private static final Pattern SPELLS_ITS_ARGUMENT =
      Pattern.compile(
          "java/(lang/String\\.valueOf|util/Objects\\.toString)\\(Ljava/lang/Object;.*");

  private final Program program;
  private final ClassHierarchy hierarchy;

  ToStringCheck(Program program, ClassHierarchy hierarchy) {
    this.program = program;
    this.hierarchy = hierarchy;
  }

  /** {@code before} must come from an analysis by {@link Types}. */
  Optional<String> objection(AbstractInsnNode instruction, Frame<BasicValue> before) {
    return spelled(instruction, before).stream()
        .flatMap(type -> objection(type, new HashSet<>()).stream())
        .findFirst();
  }

  private List<Type> spelled(AbstractInsnNode instruction, Frame<BasicValue> before) {
    if (instruction instanceof InvokeDynamicInsnNode join
        && join.bsm.getOwner().endsWith("/StringConcatFactory")) {
      return Arrays.asList(Type.getArgumentTypes(join.desc));
    } else if (instruction instanceof MethodInsnNode call) {
      if (SPELLS_ITS_ARGUMENT.matcher(call.owner + "." + call.name + call.desc).matches()) {
        int first = before.getStackSize() - Type.getArgumentCount(call.desc);
        return List.of(before.getStack(first).getType());
      } else if (program.has(call.owner) && isToString(call.name, call.desc)) {
        return List.of(Type.getObjectType(call.owner));
      }
    }
    return List.of();
  }

  private Optional<String> objection(Type type, Set<Type> seen) {
    if (FRACTION.matcher(type.getDescriptor()).matches()) {
      return Optional.of(AllowedJdk.DIGITS_DIFFER);
    }
    if (PLAIN.matcher(type.getDescriptor()).matches() || !seen.add(type)) {
      return Optional.empty();
    }
    for (String name : hierarchy.line(type.getInternalName())) {
      Optional<ClassNode> own = program.reached(name);
      if (own.isPresent() && own.get().superName.equals("java/lang/Record")) {
        return own.get().fields.stream()
            .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
            .flatMap(field -> objection(Type.getType(field.desc), seen).stream())
            .findFirst();
      }
      if (own.isPresent()
          ? own.get().methods.stream().anyMatch(method -> isToString(method.name, method.desc))
          : ClassHierarchy.platformClass(name).filter(Enum.class::isAssignableFrom).isPresent()) {
        return Optional.empty();
      }
    }
    return Optional.of(
        "turns a "
            + type.getClassName()
            + " into text, which may show its address; join its fields instead");
  }

  private static boolean isToString(String name, String descriptor) {
    return name.equals("toString") && descriptor.equals("()Ljava/lang/String;");
  }

  /** Keeps each reference's class, or Object where two paths disagree. */
  static final class Types extends BasicInterpreter {
    Types() {
      super(Opcodes.ASM9);
    }

    @Override
    public BasicValue newValue(@Nullable Type type) {
      return type != null && type.getSort() >= Type.ARRAY
          ? new BasicValue(type)
          : super.newValue(type);
    }

    @Override
    public BasicValue binaryOperation(
        AbstractInsnNode operation, BasicValue first, BasicValue second) throws AnalyzerException {
      return operation.getOpcode() == Opcodes.AALOAD && first.getType().getSort() == Type.ARRAY
          ? newValue(Type.getType(first.getType().getDescriptor().substring(1)))
          : super.binaryOperation(operation, first, second);
    }

    @Override
    public BasicValue merge(BasicValue one, BasicValue other) {
      return !one.equals(other) && one.isReference() && other.isReference()
          ? BasicValue.REFERENCE_VALUE
          : super.merge(one, other);
    }
  }
}
