package dev.twinlane.engine.sandbox;

import java.lang.invoke.CallSite;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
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
 *
 * <p>References to interfaces, and functions that the JDK composes, can also call each other with
 * no instruction of the strategy between them. Each link of such a chain gets one of these methods,
 * which counts its depth.
 */
final class ChargedReferences {
  /** Matches a name and a descriptor. The owner may be a class that inherits the method. */
  private static final Pattern COMPOSES =
      Pattern.compile(
          "(andThen|compose|and|or|negate|not|(min|max)By|reversed|(natural|reverse)Order|nulls\\w+"
              + "|(thenC|c)omparing\\w*)\\(.*\\)Ljava/util/(Comparator|function/\\w+);");

  private static final Handle LAMBDA_MAKER =
      new Handle(
          Opcodes.H_INVOKESTATIC,
          Type.getInternalName(LambdaMetafactory.class),
          "metafactory",
          MethodType.methodType(
                  CallSite.class,
                  MethodHandles.Lookup.class,
                  String.class,
                  MethodType.class,
                  MethodType.class,
                  MethodHandle.class,
                  MethodType.class)
              .toMethodDescriptorString(),
          false);

  private record Bridge(Method method, Handle target) {}

  private final ClassNode type;
  private final List<Bridge> bridges = new ArrayList<>();

  /** Changes the class's references. */
  ChargedReferences(ClassNode type) {
    this.type = type;
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        Program.Member body = Program.lambdaBody(instruction).orElse(null);
        if (body != null
            && instruction instanceof InvokeDynamicInsnNode reference
            && (Metering.isCharged(body) || composes(body) || mayChain(reference))) {
          redirect(reference);
        }
      }
    }
  }

  private static boolean composes(Program.Member call) {
    return COMPOSES.matcher(call.name() + call.descriptor()).matches();
  }

  /** A lambda's own body counts its depth already. */
  private static boolean mayChain(InvokeDynamicInsnNode reference) {
    Handle target = (Handle) reference.bsmArgs[1];
    return target.getTag() == Opcodes.H_INVOKEINTERFACE
        && Type.getArgumentCount(reference.desc) > 0
        && !target.getName().startsWith("lambda$");
  }

  /** Follows a call. If the JDK has composed a function {@code f}, it becomes {@code f::apply}. */
  void chargeResult(MethodVisitor code, Program.Member call) {
    if (!composes(call) || (type.version & 0xffff) < Opcodes.V1_8) {
      return;
    }
    Type function = Type.getReturnType(call.descriptor());
    if (function.equals(Type.getType(Comparator.class))) {
      String same = Type.getMethodDescriptor(function, function);
      LibraryWork.invoke(code, WorkPrices.class, "ordered", same);
      return;
    }
    Method only = abstractMethod(function);
    Type shape = Type.getMethodType(only.getDescriptor());
    InvokeDynamicInsnNode reference =
        new InvokeDynamicInsnNode(
            only.getName(),
            Type.getMethodDescriptor(function, function),
            LAMBDA_MAKER,
            shape,
            new Handle(
                Opcodes.H_INVOKEINTERFACE,
                function.getInternalName(),
                only.getName(),
                only.getDescriptor(),
                true),
            shape);
    redirect(reference);
    code.visitInsn(Opcodes.DUP);
    reference.accept(code);
    LibraryWork.invoke(
        code,
        WorkPrices.class,
        "composed",
        "(Ljava/lang/Object;Ljava/lang/Object;)Ljava/lang/Object;");
    code.visitTypeInsn(Opcodes.CHECKCAST, function.getInternalName());
  }

  private static Method abstractMethod(Type function) {
    try {
      return Arrays.stream(Class.forName(function.getClassName()).getMethods())
          .filter(method -> Modifier.isAbstract(method.getModifiers()))
          .map(Method::getMethod)
          .findFirst()
          .orElseThrow();
    } catch (ClassNotFoundException e) {
      throw new TypeNotPresentException(function.getClassName(), e);
    }
  }

  private void redirect(InvokeDynamicInsnNode reference) {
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
  void writeTo(ClassVisitor out) {
    // Writing one may add another.
    for (int i = 0; i < bridges.size(); i++) {
      Bridge bridge = bridges.get(i);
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
          Metering.ofReference(
              code, this, out.visitMethod(access, code.name, code.desc, null, null)));
    }
  }
}
