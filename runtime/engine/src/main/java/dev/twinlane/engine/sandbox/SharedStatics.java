package dev.twinlane.engine.sandbox;

import java.util.Arrays;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds whether one strategy could change another of its class, through an object that a static
 * field holds. In doubt it could.
 */
final class SharedStatics {
  private SharedStatics() {}

  static boolean mayChange(Program program) {
    ClassHierarchy family = new ClassHierarchy(program);
    return program.classes().stream()
            .flatMap(type -> type.fields.stream())
            .anyMatch(field -> isStatic(field.access) && mayHoldChangingObject(program, field))
        && (holdsStrategy(program, family) || writesBeyondItself(program, family));
  }

  private static boolean mayHoldChangingObject(Program program, FieldNode field) {
    Type type = Type.getType(field.desc);
    boolean plainConstant =
        (field.access & Opcodes.ACC_ENUM) != 0
            && program.reached(type.getInternalName()).stream()
                .flatMap(constants -> constants.fields.stream())
                .allMatch(each -> isStatic(each.access));
    return type.getSort() >= Type.ARRAY
        && (field.access & Opcodes.ACC_SYNTHETIC) == 0
        && !type.equals(Type.getType(String.class))
        && !plainConstant;
  }

  /** Another instance of the strategy's own classes could be one that a static field holds. */
  private static boolean holdsStrategy(Program program, ClassHierarchy family) {
    return program.classes().stream()
        .flatMap(type -> type.methods.stream())
        .flatMap(SharedStatics::instructions)
        .anyMatch(
            instruction ->
                instruction instanceof TypeInsnNode made
                    && made.getOpcode() == Opcodes.NEW
                    && family.line(made.desc).stream()
                        .flatMap(name -> program.reached(name).stream())
                        .anyMatch(family::isStrategy));
  }

  private static boolean writesBeyondItself(Program program, ClassHierarchy family) {
    FieldWrites writes = new FieldWrites(program, family, true);
    for (ClassNode type : program.classes()) {
      for (MethodNode method : type.methods) {
        if (!method.name.equals("<clinit>")
            && instructions(method)
                .filter(writes::changesAField)
                .anyMatch(write -> !setsOwnField(family, type, method, write))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The check lets a constructor set only its own object's fields. */
  private static boolean setsOwnField(
      ClassHierarchy family, ClassNode type, MethodNode method, AbstractInsnNode write) {
    return write instanceof FieldInsnNode field
        && field.owner.equals(type.name)
        && (method.name.equals("<init>") || family.isStrategy(type));
  }

  private static Stream<AbstractInsnNode> instructions(MethodNode method) {
    return Arrays.stream(method.instructions.toArray());
  }

  private static boolean isStatic(int access) {
    return (access & Opcodes.ACC_STATIC) != 0;
  }
}
