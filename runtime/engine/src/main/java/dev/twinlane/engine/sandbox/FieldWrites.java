package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds where code changes what a field holds: the field itself, or its array, list or iterator,
 * however many calls that has passed through.
 *
 * <p>A value's sources are the instructions that read it from a field, and the method's arguments
 * that it may be. Each method is summed up by the sources that it returns and the arguments that it
 * changes, and all are gone over until no summary grows.
 *
 * <p>For code that is being admitted it also follows lambdas. Code that is in a log was admitted by
 * its own release's check, and must still load.
 */
final class FieldWrites {
  /** The JDK's methods that change an argument, with its place. A receiver is the first. */
  private static final Map<Pattern, Integer> JDK_WRITERS =
      Map.of(
          Pattern.compile(
              "java/util/(Arrays\\.(fill|sort|setAll)|Iterator\\.(next|remove|forEachRemaining)"
                  + "|List\\.(set|add|remove|retain|replace|clear|sort)\\w*)"),
          0,
          Pattern.compile("java/util/List\\.toArray"),
          1,
          Pattern.compile("java/lang/System\\.arraycopy"),
          2,
          Pattern.compile("java/lang/String\\.getChars"),
          3);

  /** The JDK's methods whose result is new. Any other may return what it was given. */
  private static final Pattern JDK_COPIERS =
      Pattern.compile(".*\\.(clone|copyOf\\w*|toArray|iterator)|java/(lang/String|math/\\w+)\\..*");

  private static final int MAX_ARGUMENTS = 256;

  /** Stand-ins for the arguments, by place. */
  private final List<VarInsnNode> arguments =
      IntStream.range(0, MAX_ARGUMENTS).mapToObj(i -> new VarInsnNode(Opcodes.ALOAD, i)).toList();

  private final ClassHierarchy family;
  private final Map<MethodNode, Set<AbstractInsnNode>> returned = new HashMap<>();
  private final Map<MethodNode, Set<AbstractInsnNode>> changed = new HashMap<>();
  private final Map<AbstractInsnNode, List<FieldInsnNode>> writes = new HashMap<>();

  private final boolean followsLambdas;

  /** For each method, the arguments that it may store. */
  private final Map<MethodNode, Set<AbstractInsnNode>> stored = new HashMap<>();

  private final Set<AbstractInsnNode> storedLambdas = new HashSet<>();

  FieldWrites(Program program, ClassHierarchy family, boolean followsLambdas) {
    this.followsLambdas = followsLambdas;
    this.family = family;
    for (boolean grew = true; grew; ) {
      grew = false;
      for (ClassNode type : program.classes()) {
        for (MethodNode method : type.methods) {
          grew |= sumUp(type, method);
        }
      }
    }
  }

  /** Returns the fields that an instruction changes where it may not. */
  List<String> forbidden(MethodNode method, AbstractInsnNode instruction) {
    return writes.getOrDefault(instruction, List.of()).stream()
        .filter(field -> !mayChange(method, field))
        .map(field -> field.name)
        .sorted()
        .toList();
  }

  /** Returns whether an instruction changes what some field holds, rightly or not. */
  boolean changesAField(AbstractInsnNode instruction) {
    return !writes.getOrDefault(instruction, List.of()).isEmpty();
  }

  /** Returns whether an instruction makes a lambda that changes an object, and may be stored. */
  boolean storesChangingLambda(AbstractInsnNode instruction) {
    return storedLambdas.contains(instruction)
        && changedByLambda(instruction).findAny().isPresent();
  }

  /** Returns places among a lambda's captured values, which its own arguments follow. */
  private Stream<Integer> changedByLambda(AbstractInsnNode source) {
    return Program.lambdaBody(source).stream().flatMap(this::changedPlaces);
  }

  private boolean changesOwnArgument(AbstractInsnNode source) {
    return source instanceof InvokeDynamicInsnNode lambda
        && changedByLambda(lambda).anyMatch(place -> place >= Type.getArgumentCount(lambda.desc));
  }

  /** Fields may be set only by code that runs again, in the same way, when a replica resumes. */
  private static boolean mayChange(MethodNode method, FieldInsnNode field) {
    boolean isStatic =
        field.getOpcode() == Opcodes.PUTSTATIC || field.getOpcode() == Opcodes.GETSTATIC;
    return method.name.equals("<clinit>")
        || (!isStatic && (method.name.equals("<init>") || method.name.equals("declare")));
  }

  private boolean sumUp(ClassNode type, MethodNode method) {
    Frame<SourceValue>[] frames = Program.analyze(type, method, new Sources());
    Set<AbstractInsnNode> results = returned.computeIfAbsent(method, m -> new HashSet<>());
    Set<AbstractInsnNode> targets = changed.computeIfAbsent(method, m -> new HashSet<>());
    boolean grew = false;
    for (int i = 0; i < frames.length; i++) {
      AbstractInsnNode instruction = method.instructions.get(i);
      if (frames[i] == null) {
        continue;
      }
      if (instruction.getOpcode() == Opcodes.ARETURN) {
        grew |= results.addAll(top(frames[i], 1).get(0).insns);
      }
      List<FieldInsnNode> fields = new ArrayList<>();
      for (SourceValue value : changedBy(method, instruction, frames[i])) {
        for (AbstractInsnNode source : value.insns) {
          if (source instanceof FieldInsnNode field) {
            fields.add(field);
          } else if (source instanceof VarInsnNode) {
            grew |= targets.add(source);
          }
        }
      }
      writes.put(instruction, fields);
      for (SourceValue value : storedBy(instruction, frames[i])) {
        for (AbstractInsnNode source : value.insns) {
          if (source instanceof VarInsnNode) {
            grew |= stored.computeIfAbsent(method, m -> new HashSet<>()).add(source);
          } else if (source instanceof InvokeDynamicInsnNode) {
            storedLambdas.add(source);
          }
        }
      }
    }
    return grew;
  }

  /** A value that a lambda captures counts as stored. */
  private List<SourceValue> storedBy(AbstractInsnNode instruction, Frame<SourceValue> before) {
    int opcode = instruction.getOpcode();
    if (!followsLambdas) {
      return List.of();
    } else if (opcode == Opcodes.PUTFIELD
        || opcode == Opcodes.PUTSTATIC
        || opcode == Opcodes.AASTORE) {
      return top(before, 1);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return top(before, Type.getArgumentCount(lambda.desc));
    } else if (instruction instanceof MethodInsnNode call) {
      List<SourceValue> given = given(call, before);
      return (call.owner + "." + call.name).matches("java/util/(List\\.(set|add)|Arrays\\.fill)")
          ? given
          : summed(Program.members(call).get(0), stored)
              .map(argument -> given.get(((VarInsnNode) argument).var))
              .toList();
    }
    return List.of();
  }

  private static List<SourceValue> given(MethodInsnNode call, Frame<SourceValue> before) {
    int receivers = call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1;
    return top(before, Type.getArgumentCount(call.desc) + receivers);
  }

  private List<SourceValue> changedBy(
      MethodNode method, AbstractInsnNode instruction, Frame<SourceValue> before) {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.PUTFIELD && method.name.equals("<init>")) {
      // A constructor may run in any callback, so another object's field is as bad as a static one.
      boolean own = top(before, 2).get(0).insns.equals(Set.of(arguments.get(0)));
      FieldInsnNode field = (FieldInsnNode) instruction;
      FieldInsnNode shared =
          new FieldInsnNode(Opcodes.PUTSTATIC, field.owner, field.name, field.desc);
      return List.of(new SourceValue(1, own ? field : shared));
    } else if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
      return List.of(new SourceValue(1, instruction));
    } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      return List.of(top(before, 3).get(0));
    } else if (instruction instanceof MethodInsnNode call) {
      List<SourceValue> given = given(call, before);
      if (followsLambdas
          && given.stream()
              .flatMap(value -> value.insns.stream())
              .anyMatch(this::changesOwnArgument)) {
        // The lambda may be called with anything else that the call is given.
        return given.stream()
            .map(
                value ->
                    new SourceValue(
                        1,
                        value.insns.stream()
                            .filter(Sources::mayHoldObject)
                            .collect(Collectors.toSet())))
            .toList();
      }
      return pick(changedPlaces(Program.members(call).get(0)), given);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return pick(changedByLambda(lambda), top(before, Type.getArgumentCount(lambda.desc)));
    }
    return List.of();
  }

  private static List<SourceValue> pick(Stream<Integer> places, List<SourceValue> given) {
    return places.filter(i -> i < given.size()).map(given::get).toList();
  }

  private Stream<Integer> changedPlaces(Program.Member call) {
    Stream<Integer> byJdk =
        JDK_WRITERS.entrySet().stream()
            .filter(writer -> writer.getKey().matcher(call.owner() + "." + call.name()).matches())
            .map(Map.Entry::getValue);
    Stream<Integer> byJar = summed(call, changed).map(argument -> ((VarInsnNode) argument).var);
    return Stream.concat(byJdk, byJar);
  }

  private Stream<AbstractInsnNode> summed(
      Program.Member call, Map<MethodNode, Set<AbstractInsnNode>> summaries) {
    return family.targets(call).stream()
        .flatMap(target -> summaries.getOrDefault(target, Set.of()).stream());
  }

  private static List<SourceValue> top(Frame<SourceValue> frame, int count) {
    int size = frame.getStackSize();
    return IntStream.range(size - count, size).mapToObj(frame::getStack).toList();
  }

  /** Looks through local variables, casts, nested arrays and calls. */
  private final class Sources extends SourceInterpreter {
    private int nextArgument;

    Sources() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      VarInsnNode argument = arguments.get(nextArgument++);
      return type.getSort() < Type.ARRAY ? newValue(type) : new SourceValue(1, argument);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode copy, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode operation, SourceValue value) {
      return operation.getOpcode() == Opcodes.CHECKCAST
          ? value
          : super.unaryOperation(operation, value);
    }

    @Override
    public SourceValue binaryOperation(
        AbstractInsnNode operation, SourceValue first, SourceValue second) {
      return operation.getOpcode() == Opcodes.AALOAD
          ? first
          : super.binaryOperation(operation, first, second);
    }

    private static boolean mayHoldObject(AbstractInsnNode source) {
      return !(source instanceof FieldInsnNode field) || field.desc.length() > 1;
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode operation, List<? extends SourceValue> given) {
      if (!(operation instanceof MethodInsnNode node)
          || Type.getReturnType(node.desc).getSort() < Type.ARRAY) {
        return super.naryOperation(operation, given);
      }
      Program.Member call = new Program.Member(node.owner, node.name, node.desc);
      Stream<AbstractInsnNode> sources =
          (node.owner.startsWith("java/")
                      && !JDK_COPIERS.matcher(node.owner + "." + node.name).matches())
                  || (followsLambdas && family.isOnlyLambdas(call))
              ? given.stream().flatMap(value -> value.insns.stream()).filter(Sources::mayHoldObject)
              : summed(call, returned)
                  .flatMap(
                      source ->
                          source instanceof VarInsnNode argument
                              ? given.get(argument.var).insns.stream()
                              : Stream.of(source));
      return new SourceValue(1, sources.collect(Collectors.toSet()));
    }
  }
}
