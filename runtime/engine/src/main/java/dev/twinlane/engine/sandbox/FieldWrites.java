package dev.twinlane.engine.sandbox;

import static dev.twinlane.engine.sandbox.Operands.top;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds where code changes what a field holds: the field itself, or its array, list or iterator,
 * however many calls that has passed through.
 *
 * <p>A value's sources are the instructions that read it from a field, and the method's arguments
 * that it may be. Each method is summed up by the sources that it returns and the arguments that it
 * changes, and all are gone over until no summary grows.
 */
final class FieldWrites {
  /** The JDK's methods whose result is new. Any other may return what it was given. */
  private static final Pattern JDK_COPIERS =
      Pattern.compile(".*\\.(clone|copyOf\\w*|toArray|iterator)|java/(lang/String|math/\\w+)\\..*");

  private final ClassHierarchy hierarchy;
  private final Map<MethodNode, Set<AbstractInsnNode>> returned = new HashMap<>();
  private final Map<MethodNode, Set<AbstractInsnNode>> changed = new HashMap<>();
  private final Map<AbstractInsnNode, List<FieldInsnNode>> writes = new HashMap<>();

  FieldWrites(Program program, ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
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
    }
    return grew;
  }

  private List<SourceValue> changedBy(
      MethodNode method, AbstractInsnNode instruction, Frame<SourceValue> before) {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.PUTFIELD && method.name.equals("<init>")) {
      // A constructor may run in any callback, so a write to another object's field is refused like
      // one to a static field.
      boolean own = top(before, 2).get(0).insns.equals(Set.of(Operands.ARGUMENTS.get(0)));
      FieldInsnNode field = (FieldInsnNode) instruction;
      FieldInsnNode shared =
          new FieldInsnNode(Opcodes.PUTSTATIC, field.owner, field.name, field.desc);
      return List.of(new SourceValue(1, own ? field : shared));
    } else if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
      return List.of(new SourceValue(1, instruction));
    } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      return List.of(top(before, 3).get(0));
    } else if (instruction instanceof MethodInsnNode call) {
      return changedBy(Program.members(call).get(0), Operands.given(call, before));
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return Program.lambdaBody(lambda)
          .map(body -> changedBy(body, top(before, Type.getArgumentCount(lambda.desc))))
          .orElse(List.of());
    }
    return List.of();
  }

  private List<SourceValue> changedBy(Program.Member call, List<SourceValue> given) {
    Stream<SourceValue> byJar =
        summed(call, changed)
            .map(argument -> ((VarInsnNode) argument).var)
            .filter(place -> place < given.size())
            .map(given::get);
    return Stream.concat(JdkWriters.changed(call, given).stream(), byJar).toList();
  }

  private Stream<AbstractInsnNode> summed(
      Program.Member call, Map<MethodNode, Set<AbstractInsnNode>> summaries) {
    return hierarchy.targets(call).stream()
        .flatMap(target -> summaries.getOrDefault(target, Set.of()).stream());
  }

  /** Also looks through nested arrays and calls. */
  private final class Sources extends Operands {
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
          node.owner.startsWith("java/")
                  && !JDK_COPIERS.matcher(node.owner + "." + node.name).matches()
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
