package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Setup;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/** The classes of a jar that one strategy's code can reach, and who calls whom among them. */
final class Program {
  /** A field or method that an instruction names. A class literal has no name. */
  record Member(String owner, String name, String descriptor) {
    /** Returns the types of the values that a call takes. */
    List<Type> argumentTypes(boolean hasReceiver) {
      return Stream.concat(
              Stream.of(Type.getObjectType(owner)).filter(receiver -> hasReceiver),
              Stream.of(Type.getArgumentTypes(descriptor)))
          .toList();
    }
  }

  private final Function<String, byte @Nullable []> jar;
  private final Map<String, ClassNode> reached = new LinkedHashMap<>();

  /**
   * Who calls whom. A name and descriptor stands for every override that a call might reach, and
   * with its class's name before it, for one method.
   */
  private final Map<String, Set<String>> callees = new HashMap<>();

  /** The names and descriptors of the methods that lambdas and method references run. */
  private final Set<String> lambdaBodies = new HashSet<>();

  private @Nullable List<String> objections;

  /** {@code jar} gives a class's bytes by its internal name, or null if it has none. */
  Program(Function<String, byte @Nullable []> jar, String strategyName) {
    this.jar = jar;
    ArrayDeque<String> names = new ArrayDeque<>(List.of(strategyName));
    while (!names.isEmpty()) {
      String name = names.remove();
      if (has(name) && !reached.containsKey(name)) {
        ClassNode type = parse(name);
        reached.put(name, type);
        names.add(type.superName);
        names.addAll(type.interfaces);
        for (MethodNode method : type.methods) {
          for (AbstractInsnNode instruction : method.instructions) {
            members(instruction).forEach(member -> names.add(member.owner()));
          }
        }
      }
    }
    for (ClassNode type : reached.values()) {
      type.methods.forEach(method -> scan(type, method));
    }
  }

  /** Returns why no cluster may admit it. A fleet may ask hundreds of times. */
  synchronized List<String> objections() {
    if (objections == null) {
      objections = DeterminismCheck.problems(this, true);
    }
    return objections;
  }

  boolean has(String name) {
    return reached.containsKey(name) || jar.apply(name) != null;
  }

  /** Returns the classes that it reaches, the strategy's own first. */
  Collection<ClassNode> classes() {
    return reached.values();
  }

  Optional<ClassNode> reached(String name) {
    return Optional.ofNullable(reached.get(name));
  }

  /** Returns what stands before each instruction, or null before one that is never reached. */
  static <V extends Value> Frame<V>[] analyze(
      ClassNode type, MethodNode method, Interpreter<V> interpreter) {
    try {
      return new Analyzer<>(interpreter).analyze(type.name, method);
    } catch (AnalyzerException e) {
      throw new LinkageError(type.name + "." + method.name + " is not valid bytecode", e);
    }
  }

  ClassNode parse(String name) {
    ClassNode type = new ClassNode();
    try {
      new ClassReader(Objects.requireNonNull(jar.apply(name)))
          .accept(type, ClassReader.EXPAND_FRAMES);
    } catch (RuntimeException e) {
      throw new ClassFormatError(name + ".class is damaged, or is for a newer Java");
    }
    if (type.superName == null) {
      throw new ClassFormatError(name + ".class has no superclass");
    }
    return type;
  }

  /**
   * Returns whether a text is among the code's constants, other than names of state, or could be
   * joined from them.
   */
  boolean spells(String text) {
    return reached.values().stream()
        .flatMap(type -> type.methods.stream())
        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
        .anyMatch(instruction -> spells(instruction, text));
  }

  private static boolean spells(AbstractInsnNode instruction, String text) {
    if (instruction instanceof InvokeDynamicInsnNode join
        && join.name.equals("makeConcatWithConstants")
        && join.bsmArgs.length > 0
        && join.bsmArgs[0] instanceof String recipe) {
      // A recipe marks each variable part with the character 1.
      List<String> fixed = List.of(recipe.split("\u0001", -1));
      return fixed.stream().anyMatch(part -> !part.isEmpty())
          && text.matches(fixed.stream().map(Pattern::quote).collect(Collectors.joining(".*")));
    }
    boolean namesState =
        instruction.getNext() instanceof MethodInsnNode call
            && call.owner.equals(Type.getInternalName(Setup.class));
    return !namesState && instruction instanceof LdcInsnNode load && text.equals(load.cst);
  }

  boolean isLambdaBody(MethodNode method) {
    return lambdaBodies.contains(method.name + method.desc);
  }

  /** Returns the method that a lambda or a method reference runs, if the instruction makes one. */
  static Optional<Member> lambdaBody(AbstractInsnNode instruction) {
    return instruction instanceof InvokeDynamicInsnNode lambda
            && lambda.bsmArgs.length > 1
            && lambda.bsmArgs[1] instanceof Handle body
        ? Optional.of(new Member(body.getOwner(), body.getName(), body.getDesc()))
        : Optional.empty();
  }

  boolean mayRecurse(ClassNode type, MethodNode method) {
    String start = type.name + "." + method.name + method.desc;
    Set<String> seen = new HashSet<>();
    ArrayDeque<String> callers = new ArrayDeque<>(List.of(start));
    while (!callers.isEmpty()) {
      callees.getOrDefault(callers.remove(), Set.of()).stream()
          .filter(seen::add)
          .forEach(callers::add);
    }
    return seen.contains(start);
  }

  static List<Member> members(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return List.of(new Member(call.owner, call.name, call.desc));
    } else if (instruction instanceof FieldInsnNode field) {
      return List.of(new Member(field.owner, field.name, field.desc));
    } else if (instruction instanceof LdcInsnNode load && load.cst instanceof Type literal) {
      return List.of(new Member(literal.getInternalName(), "", ""));
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      return Stream.concat(Stream.of(dynamic.bsm), Arrays.stream(dynamic.bsmArgs))
          .filter(Handle.class::isInstance)
          .map(Handle.class::cast)
          .map(handle -> new Member(handle.getOwner(), handle.getName(), handle.getDesc()))
          .toList();
    }
    return List.of();
  }

  private void scan(ClassNode type, MethodNode method) {
    String self = type.name + "." + method.name + method.desc;
    addCall(method.name + method.desc, self);
    for (AbstractInsnNode instruction : method.instructions) {
      lambdaBody(instruction).ifPresent(body -> lambdaBodies.add(body.name() + body.descriptor()));
      // A lambda's body runs when its interface's method is called, not when it is made.
      String caller =
          instruction instanceof InvokeDynamicInsnNode lambda
                  && lambda.bsm.getOwner().endsWith("/LambdaMetafactory")
              ? lambda.name + lambda.bsmArgs[0]
              : self;
      boolean exact = instruction instanceof MethodInsnNode call && hasOneTarget(type, call);
      for (Member member : members(instruction)) {
        addCall(caller, (exact ? member.owner() + "." : "") + member.name() + member.descriptor());
      }
    }
  }

  /**
   * Returns whether a call can reach only one method. Otherwise {@code super.onTick} would look
   * like recursion, and {@code onTick} would be charged for counting its depth.
   */
  private boolean hasOneTarget(ClassNode caller, MethodInsnNode call) {
    ClassNode owner = reached.get(call.owner);
    return owner != null
        && ((owner.access & Opcodes.ACC_FINAL) != 0
            || (call.getOpcode() == Opcodes.INVOKESPECIAL && call.owner.equals(caller.superName)))
        && owner.methods.stream()
            .anyMatch(m -> m.name.equals(call.name) && m.desc.equals(call.desc));
  }

  private void addCall(String caller, String callee) {
    callees.computeIfAbsent(caller, k -> new HashSet<>()).add(callee);
  }
}
