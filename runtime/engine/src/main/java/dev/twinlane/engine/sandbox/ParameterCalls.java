package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Parameters;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the parameters that code asks for by a constant name, in any callback. */
final class ParameterCalls {
  private ParameterCalls() {}

  /** Returns the names that it passes to one method of {@link Parameters}. */
  static Set<String> names(Program program, String method) {
    Set<String> names = new HashSet<>();
    program.classes().stream()
        .flatMap(type -> type.methods.stream())
        .flatMap(body -> Arrays.stream(body.instructions.toArray()))
        .filter(instruction -> calls(instruction, method))
        .forEach(call -> addName(call, names));
    return names;
  }

  private static boolean calls(AbstractInsnNode instruction, String method) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals(method)
        && call.owner.equals(Type.getInternalName(Parameters.class));
  }

  /** The name is the first text that is loaded after the call before. */
  private static void addName(AbstractInsnNode call, Set<String> names) {
    String name = null;
    for (AbstractInsnNode before = call.getPrevious();
        before != null && !(before instanceof MethodInsnNode);
        before = before.getPrevious()) {
      if (before instanceof LdcInsnNode load && load.cst instanceof String text) {
        name = text;
      }
    }
    if (name != null) {
      names.add(name);
    }
  }
}
