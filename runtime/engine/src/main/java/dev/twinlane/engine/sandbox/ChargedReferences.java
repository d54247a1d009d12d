package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A reference such as {@code map::forEach} has no call instruction at which it could be charged.
 * This points each at a new method of its class that has one.
 */
final class ChargedReferences {
  private record Bridge(Method method, Handle target) {}

  private final List<Bridge> bridges = new ArrayList<>();

  /** Changes the class's references. */
  ChargedReferences(ClassNode type) {
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (Program.lambdaBody(instruction).filter(Metering::isCharged).isPresent()) {
          redirect(type, (InvokeDynamicInsnNode) instruction);
        }
      }
    }
  }

  private void redirect(ClassNode type, InvokeDynamicInsnNode reference) {
    Handle target = (Handle) reference.bsmArgs[1];
    List<Type> arguments = new ArrayList<>(Arrays.asList(Type.getArgumentTypes(target.getDesc())));
    boolean makes = target.getTag() == Opcodes.H_NEWINVOKESPECIAL;
    if (target.getTag() != Opcodes.H_INVOKESTATIC && !makes) {
      // A captured value must have exactly its argument's type.
      Type[] captured = Type.getArgumentTypes(reference.desc);
      arguments.add(0, captured.length > 0 ? captured[0] : Type.getObjectType(target.getOwner()));
    }
    Method method =
        new Method(
            "charged-" + bridges.size(),
            makes ? Type.getObjectType(target.getOwner()) : Type.getReturnType(target.getDesc()),
            arguments.toArray(Type[]::new));
    bridges.add(new Bridge(method, target));
    reference.bsmArgs[1] =
        new Handle(
            Opcodes.H_INVOKESTATIC,
            type.name,
            method.getName(),
            method.getDescriptor(),
            (type.access & Opcodes.ACC_INTERFACE) != 0);
  }

  /**
   * Adds the new methods. They cost nothing under older rules, so an older log replays as it did.
   */
  void writeTo(ClassVisitor type) {
    for (Bridge bridge : bridges) {
      Handle target = bridge.target;
      int opcode =
          target.getTag() == Opcodes.H_INVOKESTATIC
              ? Opcodes.INVOKESTATIC
              : target.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
      int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
      MethodNode code =
          new MethodNode(
              access, bridge.method.getName(), bridge.method.getDescriptor(), null, null);
      GeneratorAdapter writer = new GeneratorAdapter(access, bridge.method, code);
      if (target.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
        opcode = Opcodes.INVOKESPECIAL;
        writer.newInstance(Type.getObjectType(target.getOwner()));
        writer.dup();
      }
      writer.loadArgs();
      code.visitMethodInsn(
          opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
      writer.returnValue();
      code.accept(
          Metering.ofReference(code, type.visitMethod(access, code.name, code.desc, null, null)));
    }
  }
}
