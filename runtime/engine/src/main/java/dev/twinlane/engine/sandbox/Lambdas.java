package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A program's lambdas and method references, by the interface method that runs them. */
final class Lambdas {
  /** The body's first arguments are the captured values, and the rest are the call's. */
  record Lambda(Program.Member body, int captured) {
    /**
     * Returns which of a call's values gives an argument. The lambda itself, at 0, holds the
     * captured ones.
     */
    int placeInCall(int argument) {
      return Math.max(0, argument - captured + 1);
    }
  }

  private final Map<String, List<Lambda>> bySignature = new HashMap<>();

  Lambdas(Program program) {
    for (ClassNode type : program.classes()) {
      for (MethodNode method : type.methods) {
        for (AbstractInsnNode instruction : method.instructions) {
          Program.lambdaBody(instruction)
              .ifPresent(body -> add((InvokeDynamicInsnNode) instruction, body));
        }
      }
    }
  }

  private void add(InvokeDynamicInsnNode maker, Program.Member body) {
    bySignature
        .computeIfAbsent(maker.name + maker.bsmArgs[0], first -> new ArrayList<>())
        .add(new Lambda(body, Type.getArgumentCount(maker.desc)));
  }

  List<Lambda> runBy(Program.Member call) {
    return bySignature.getOrDefault(call.name() + call.descriptor(), List.of());
  }
}
