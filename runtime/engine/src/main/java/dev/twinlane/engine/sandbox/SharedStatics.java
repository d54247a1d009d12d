package dev.twinlane.engine.sandbox;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldNode;

/**
 * Finds whether one strategy could change another of its class, through an object that a static
 * field holds. It could, unless each such field holds a constant, or a table of constants that is
 * only ever read.
 */
final class SharedStatics {
  private static final Pattern CONSTANT =
      Pattern.compile(
          "\\w|Ljava/(lang/(String|Boolean|Byte|Character|Short|Integer|Long|Float|Double)|math/\\w+);");

  private final Program program;
  private final ClassHierarchy hierarchy;

  private SharedStatics(Program program) {
    this.program = program;
    hierarchy = new ClassHierarchy(program);
  }

  static boolean mayChange(Program program) {
    return new SharedStatics(program).mayChange();
  }

  private boolean mayChange() {
    List<FieldNode> statics =
        program.classes().stream()
            .flatMap(type -> type.fields.stream())
            .filter(field -> isStatic(field) && (field.access & Opcodes.ACC_SYNTHETIC) == 0)
            .toList();
    Set<String> tables =
        statics.stream()
            .filter(field -> field.desc.startsWith("["))
            .map(field -> field.name + field.desc)
            .collect(Collectors.toSet());
    return statics.stream().anyMatch(field -> !isConstant(field.desc.replace("[", "")))
        || (!tables.isEmpty() && !new TableUses(program, hierarchy, tables).onlyRead());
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
            .filter(type -> hierarchy.line(type.name).contains(name))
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
}
