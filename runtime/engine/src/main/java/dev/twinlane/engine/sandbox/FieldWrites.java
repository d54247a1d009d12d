package dev.twinlane.engine.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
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
 * <p>For code that is being admitted it also follows lambdas, and the elements of shallow copies.
 * Code that is in a log was admitted by its own release's check, and must still load.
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

  /** Those of them whose result holds the same elements. */
  private static final Pattern SHALLOW_COPIERS =
      Pattern.compile(
          "(\\[|java/util/|java/lang/Iterable).*\\.(clone|copyOf\\w*|toArray|iterator)");

  private static final Pattern TAKES_ELEMENT =
      Pattern.compile("java/util/(Iterator\\.next|List\\.get)");

  /** The JDK's methods that store what a lambda returns. */
  private static final Pattern STORES_RESULT =
      Pattern.compile("java/util/(Arrays\\.setAll|List\\.replaceAll)");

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

  private final Map<AbstractInsnNode, Set<InvokeDynamicInsnNode>> storedLambdas = new HashMap<>();
  private final Lambdas lambdas;

  /** For each source, a stand-in for a new array, list or iterator that holds its elements. */
  private final Map<AbstractInsnNode, AbstractInsnNode> copies = new HashMap<>();

  private final Map<AbstractInsnNode, AbstractInsnNode> originals = new HashMap<>();

  FieldWrites(Program program, ClassHierarchy family, boolean followsLambdas) {
    this.followsLambdas = followsLambdas;
    this.family = family;
    lambdas = new Lambdas(program);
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

  /**
   * Returns whether an instruction may store a lambda that changes an object that it has captured.
   */
  boolean storesChangingLambda(AbstractInsnNode instruction) {
    return storedLambdas.getOrDefault(instruction, Set.of()).stream()
        .anyMatch(
            lambda ->
                changedByLambda(lambda)
                    .anyMatch(place -> place < Type.getArgumentCount(lambda.desc)));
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
    Frame<SourceValue>[] frames = Program.analyze(type, method, new Sources(method));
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
          } else if (source instanceof InvokeDynamicInsnNode lambda) {
            storedLambdas.computeIfAbsent(instruction, first -> new HashSet<>()).add(lambda);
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
      if (STORES_RESULT.matcher(call.owner + "." + call.name).matches()) {
        return List.of(
            valueOf(
                given.get(1).insns.stream()
                    .flatMap(source -> Program.lambdaBody(source).stream())
                    .flatMap(body -> summed(body, returned))
                    .filter(InvokeDynamicInsnNode.class::isInstance)));
      }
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
      Program.Member called = Program.members(call).get(0);
      if (followsLambdas
          && call.owner.startsWith("java/")
          && lambdas.runBy(called).isEmpty()
          && given.stream()
              .flatMap(value -> value.insns.stream())
              .anyMatch(this::changesOwnArgument)) {
        // The JDK may call the lambda with any element of what it is given.
        return given.stream()
            .map(
                value ->
                    valueOf(
                        value.insns.stream().map(this::original).filter(Sources::mayHoldObject)))
            .toList();
      }
      // What a lambda does to the values that it has captured counts where it is made.
      Stream<Integer> byLambdas =
          runBy(call)
              .flatMap(lambda -> changedPlaces(lambda.body()).map(lambda::placeInCall))
              .filter(place -> place > 0);
      return pick(Stream.concat(changedPlaces(called), byLambdas), given);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return pick(changedByLambda(lambda), top(before, Type.getArgumentCount(lambda.desc)));
    }
    return List.of();
  }

  private Stream<Lambdas.Lambda> runBy(MethodInsnNode call) {
    return followsLambdas && call.getOpcode() == Opcodes.INVOKEINTERFACE
        ? lambdas.runBy(Program.members(call).get(0)).stream()
        : Stream.empty();
  }

  private AbstractInsnNode copyOf(AbstractInsnNode source) {
    AbstractInsnNode copy =
        copies.computeIfAbsent(original(source), first -> new InsnNode(Opcodes.NOP));
    originals.put(copy, original(source));
    return copy;
  }

  private AbstractInsnNode original(AbstractInsnNode source) {
    return originals.getOrDefault(source, source);
  }

  private static SourceValue valueOf(Stream<AbstractInsnNode> sources) {
    return new SourceValue(1, sources.collect(Collectors.toSet()));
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

    /** Whether it may put other elements into a copy, as code that makes a deep one does. */
    private final boolean refills;

    Sources(MethodNode method) {
      super(Opcodes.ASM9);
      refills =
          Arrays.stream(method.instructions.toArray())
              .anyMatch(each -> each.getOpcode() == Opcodes.AASTORE);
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
      if (operation.getOpcode() != Opcodes.AALOAD) {
        return super.binaryOperation(operation, first, second);
      }
      return refills ? first : valueOf(first.insns.stream().map(FieldWrites.this::original));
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
      Stream<AbstractInsnNode> byLambdas =
          runBy(node).flatMap(lambda -> result(lambda.body(), given, lambda::placeInCall));
      return valueOf(Stream.concat(result(call, given, place -> place), byLambdas));
    }

    /** {@code placeOf} says which of the given values a method's argument is. */
    private Stream<AbstractInsnNode> result(
        Program.Member call, List<? extends SourceValue> given, IntUnaryOperator placeOf) {
      String name = call.owner() + "." + call.name();
      Stream<AbstractInsnNode> all =
          given.stream().flatMap(value -> value.insns.stream()).filter(Sources::mayHoldObject);
      if (followsLambdas && SHALLOW_COPIERS.matcher(name).matches()) {
        return all.map(FieldWrites.this::copyOf);
      } else if (call.owner().startsWith("java/") && !JDK_COPIERS.matcher(name).matches()) {
        return TAKES_ELEMENT.matcher(name).matches() ? all.map(FieldWrites.this::original) : all;
      }
      return summed(call, returned)
          .flatMap(
              source -> {
                if (!(original(source) instanceof VarInsnNode argument)) {
                  return Stream.of(source);
                }
                Stream<AbstractInsnNode> passed =
                    given.get(placeOf.applyAsInt(argument.var)).insns.stream();
                return originals.containsKey(source)
                    ? passed.map(FieldWrites.this::copyOf)
                    : passed;
              });
    }
  }
}
