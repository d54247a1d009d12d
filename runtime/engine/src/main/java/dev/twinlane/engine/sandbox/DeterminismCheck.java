package dev.twinlane.engine.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds code that could make two replicas differ. It guards against mistakes, not against an author
 * who sets out to get round it.
 */
final class DeterminismCheck {
  private static final Pattern USES_STATE =
      Pattern.compile(
          "dev/twinlane/api/(\\w*Cell|\\w+Array|Table|LongMap|Ring|SeededRandom)\\.(?!length)\\w+");
  private static final Pattern MACHINE_ERROR =
      Pattern.compile("java/lang/(StackOverflow|OutOfMemory|VirtualMachine)Error");

  private final boolean admitting;
  private final ClassHierarchy hierarchy;
  private final FieldWrites writes;
  private final ToStringCheck toStrings;
  private final Set<MethodNode> calledByDeclare = new HashSet<>();
  private final Set<AbstractInsnNode> lateWrites = new HashSet<>();
  private final Set<String> problems = new LinkedHashSet<>();

  private DeterminismCheck(Program program, boolean admitting) {
    this.admitting = admitting;
    hierarchy = new ClassHierarchy(program);
    writes = new FieldWrites(program, hierarchy);
    toStrings = new ToStringCheck(program, hierarchy);
    ArrayDeque<MethodNode> next = new ArrayDeque<>();
    program.classes().stream()
        .flatMap(type -> type.methods.stream())
        .filter(method -> method.name.equals("declare"))
        .forEach(next::add);
    while (!next.isEmpty()) {
      MethodNode method = next.remove();
      if (calledByDeclare.add(method)) {
        for (AbstractInsnNode instruction : method.instructions) {
          if (instruction instanceof MethodInsnNode) {
            next.addAll(hierarchy.targets(Program.members(instruction).get(0)));
          }
        }
      }
    }
  }

  /**
   * Returns one line for each problem, with its class, method and line, and the remedy. Code that a
   * cluster is {@code admitting} must pass more than code that is in a log already.
   */
  static List<String> problems(Program program, boolean admitting) {
    DeterminismCheck check = new DeterminismCheck(program, admitting);
    for (ClassNode type : program.classes()) {
      if ((type.version & 0xffff) > Opcodes.V17) {
        check.problems.add(
            type.name.replace('/', '.') + " is for a newer Java; compile it with --release 17");
      }
      type.methods.forEach(method -> check.check(type, method));
    }
    // Following every object takes longer, and can only be done through the allowed JDK.
    if (admitting && check.problems.isEmpty() && !program.classes().isEmpty()) {
      check.lateWrites.addAll(LateWrites.in(program, check.hierarchy));
      if (!check.lateWrites.isEmpty()) {
        program
            .classes()
            .forEach(type -> type.methods.forEach(method -> check.check(type, method)));
      }
    }
    return List.copyOf(check.problems);
  }

  private void check(ClassNode type, MethodNode method) {
    String place = type.name.replace('/', '.') + "." + method.name;
    Frame<BasicValue>[] frames = Program.analyze(type, method, new ToStringCheck.Types());
    List<String> found = ofMethod(method);
    String line = "";
    for (int i = 0; i < frames.length; i++) {
      AbstractInsnNode instruction = method.instructions.get(i);
      if (instruction instanceof LineNumberNode number) {
        line = " line " + number.line;
      }
      method.tryCatchBlocks.stream()
          .filter(block -> block.handler == instruction && block.type != null)
          .filter(block -> MACHINE_ERROR.matcher(block.type).matches())
          .forEach(block -> found.add("catches an error of the machine; let the budgets act"));
      if (instruction.getOpcode() >= 0 && frames[i] != null) {
        checkInstruction(method, instruction, found);
        toStrings.objection(instruction, frames[i]).ifPresent(found::add);
        report(place + line, found);
      }
    }
    report(place, found);
  }

  private void report(String place, List<String> found) {
    found.forEach(objection -> problems.add(place + ": " + objection));
    found.clear();
  }

  private static List<String> ofMethod(MethodNode method) {
    List<String> found = new ArrayList<>();
    if ((method.access & Opcodes.ACC_NATIVE) != 0) {
      found.add("is native; write it in Java");
    }
    if ((method.access & Opcodes.ACC_SYNCHRONIZED) != 0) {
      found.add("synchronized " + AllowedJdk.NO_THREADS);
    }
    if (method.name.equals("finalize") && method.desc.equals("()V")) {
      found.add("runs when the garbage collector chooses; use onClose or a timer");
    }
    return found;
  }

  private Optional<String> objection(Program.Member member) {
    return AllowedJdk.objection(member)
        .or(() -> admitting ? UnportableJdk.objection(member) : Optional.empty());
  }

  private void checkInstruction(
      MethodNode method, AbstractInsnNode instruction, List<String> found) {
    for (Program.Member member : Program.members(instruction)) {
      // A record's or an enum's hashCode is the JDK's, whichever class the call names.
      (member.name().equals("hashCode") ? Optional.of(member) : hierarchy.foreign(member))
          .filter(foreign -> !foreign.name().isEmpty())
          .flatMap(this::objection)
          .ifPresent(found::add);
      if (member.name().equals("declare")
          && !method.name.matches("declare|lambda\\$declare\\$.*")) {
        found.add("calls declare, which may set fields; call it only from another declare");
      }
      if (calledByDeclare.contains(method)
          && instruction instanceof MethodInsnNode
          && USES_STATE.matcher(member.owner() + "." + member.name()).matches()) {
        found.add("uses state during declare, which runs again at each resume; use onStart");
      }
    }
    for (String field : writes.forbidden(method, instruction)) {
      found.add("changes the field " + field + "; keep what changes in state from declare()");
    }
    if (lateWrites.contains(instruction)) {
      found.add(
          "changes an array, a list or an object that outlives the callback;"
              + " keep what changes in state from declare()");
    }
    if (instruction.getOpcode() == Opcodes.MONITORENTER) {
      found.add("synchronized " + AllowedJdk.NO_THREADS);
    }
    if (instruction instanceof MultiANewArrayInsnNode array && array.dims > 2) {
      found.add("makes an array of more than two dimensions at once; use a flat one");
    }
  }
}
