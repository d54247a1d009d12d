package dev.twinlane.engine.sandbox;

import static dev.twinlane.engine.sandbox.ObjectFlow.ANYWHERE;
import static dev.twinlane.engine.sandbox.ObjectFlow.ELEMENTS;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.ObjectFlow.Made;
import dev.twinlane.engine.sandbox.ObjectFlow.Path;
import dev.twinlane.engine.sandbox.ObjectFlow.Site;
import dev.twinlane.engine.sandbox.ObjectFlow.Variable;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds where a callback changes an object that was made during set-up: by a static initializer,
 * the strategy's constructor or {@code declare}. No snapshot holds such a change. It follows each
 * object through fields, arrays, lambdas, exceptions and the JDK.
 *
 * <p>An array's elements are told apart only by constant indexes. A change that may also be to a
 * newer object passes, or a deep copy of a table would be refused.
 */
final class LateWrites {
  /** How a method is found: by the class that the call names, or by the receiver's. */
  private enum Dispatch {
    STATIC,
    SPECIAL,
    VIRTUAL
  }

  private record Change(AbstractInsnNode instruction, Variable changed) {}

  /** How many calls back the runs of a method are told apart. */
  private static final int DEPTH = 2;

  /** Bounds the time and memory that telling them apart may take. */
  private static final long MAX_STEPS = 100_000;

  /** Stands for whatever is thrown. */
  private static final AbstractInsnNode THROWN = new InsnNode(Opcodes.ATHROW);

  /** Stands for a number that a method is given. */
  private static final AbstractInsnNode GIVEN = new InsnNode(Opcodes.NOP);

  /** The JDK calls these on any object that it is given. */
  private static final Set<String> CALLED_UNASKED = Set.of("toString", "equals", "compareTo");

  private final ObjectFlow flow = new ObjectFlow();
  private final ClassHierarchy hierarchy;
  private final int depth;
  private final LibraryFlow library = new LibraryFlow(flow, this);
  private final Map<MethodNode, Frame<SourceValue>[]> frames = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();

  private LateWrites(Program program, ClassHierarchy hierarchy, int depth) {
    this.depth = depth;
    this.hierarchy = hierarchy;
    for (ClassNode type : program.classes()) {
      for (MethodNode method : type.methods) {
        frames.put(method, Program.analyze(type, method, new Catching()));
      }
    }
  }

  /** Returns the instructions that make such changes. */
  static Set<AbstractInsnNode> in(Program program, ClassHierarchy hierarchy) {
    // Less depth may take one object for another, and so miss more.
    for (int depth = DEPTH; ; depth--) {
      LateWrites writes = new LateWrites(program, hierarchy, depth);
      if (writes.search(program)) {
        return writes.changes.stream()
            .filter(change -> change.changed.holdsOnly(object -> object.site().path().inSetUp()))
            .map(Change::instruction)
            .collect(Collectors.toSet());
      }
    }
  }

  private boolean search(Program program) {
    Path setUp = new Path(true, List.of());
    for (ClassNode type : program.classes()) {
      hierarchy.declared(type.name, "<clinit>()V").forEach(method -> enter(method, setUp));
    }
    String type = program.classes().iterator().next().name;
    Made strategy = new Made(new Site(new InsnNode(Opcodes.NEW), setUp), type);
    runOn(strategy, "<init>()V", setUp);
    for (Method callback : Strategy.class.getMethods()) {
      Path path = new Path(callback.getName().equals("declare"), List.of());
      runOn(strategy, callback.getName() + Type.getMethodDescriptor(callback), path);
    }
    noteMade(strategy);
    return flow.settle(depth == 0 ? Long.MAX_VALUE : MAX_STEPS);
  }

  private void runOn(Made receiver, String signature, Path path) {
    for (MethodNode method : hierarchy.resolve(receiver.type(), signature)) {
      enter(method, path);
      flow.variable(method, path, Operands.ARGUMENTS.get(0)).add(receiver);
    }
  }

  private void noteMade(Made object) {
    for (MethodNode method : hierarchy.calledByLibrary(object.type())) {
      if (CALLED_UNASKED.contains(method.name)) {
        Site site = new Site(object.site().instruction(), new Path(false, List.of()));
        int count = Type.getArgumentCount(method.desc) + 1;
        run(site, method, Collections.nCopies(count, only(object)), flow.variable(site, method));
      }
    }
  }

  private Variable only(Made object) {
    Variable variable = flow.variable(object);
    variable.add(object);
    return variable;
  }

  /** Notes that a site changes what a variable holds. */
  void change(Site site, Variable changed) {
    if (!site.path().inSetUp()) {
      changes.add(new Change(site.instruction(), changed));
    }
  }

  private void enter(MethodNode method, Path path) {
    if (flow.isFirst(method, path)) {
      flow.later(
          () -> {
            Frame<SourceValue>[] before = frames.get(method);
            for (int i = 0; before != null && i < before.length; i++) {
              if (before[i] != null && movesObjects(method.instructions.get(i).getOpcode())) {
                follow(method, new Site(method.instructions.get(i), path), before[i]);
              }
            }
          });
    }
  }

  private static boolean movesObjects(int opcode) {
    return opcode == Opcodes.AALOAD
        || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)
        || (opcode >= Opcodes.ARETURN && opcode <= Opcodes.MULTIANEWARRAY);
  }

  private void follow(MethodNode method, Site site, Frame<SourceValue> before) {
    AbstractInsnNode instruction = site.instruction();
    int opcode = instruction.getOpcode();
    List<Variable> taken =
        taken(instruction, before).stream().map(value -> join(method, site.path(), value)).toList();
    Variable result = flow.variable(method, site.path(), instruction);
    if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      change(site, taken.get(0));
      if (opcode == Opcodes.AASTORE) {
        taken.get(0).storeElement(place(Operands.top(before, 2).get(0)), taken.get(2));
      }
    } else if (instruction instanceof FieldInsnNode field) {
      String name = field.name + field.desc;
      switch (opcode) {
        case Opcodes.GETSTATIC -> flow.variable(name).passTo(result);
        case Opcodes.PUTSTATIC -> taken.get(0).passTo(flow.variable(name));
        case Opcodes.GETFIELD -> taken.get(0).load(name, result);
        default -> {
          change(site, taken.get(0));
          taken.get(0).store(name, taken.get(1));
        }
      }
    } else if (instruction instanceof MethodInsnNode call) {
      Dispatch dispatch =
          opcode == Opcodes.INVOKESTATIC
              ? Dispatch.STATIC
              : opcode == Opcodes.INVOKESPECIAL ? Dispatch.SPECIAL : Dispatch.VIRTUAL;
      call(site, dispatch, Program.members(call).get(0), taken, result);
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      if (Program.lambdaBody(dynamic).isPresent()) {
        Made lambda = new Made(site, Type.getReturnType(dynamic.desc).getInternalName());
        result.add(lambda);
        for (int i = 0; i < taken.size(); i++) {
          taken.get(i).passTo(flow.variable(lambda, i));
        }
      }
    } else {
      switch (opcode) {
        case Opcodes.NEW -> result.add(make(site, ((TypeInsnNode) instruction).desc));
        case Opcodes.NEWARRAY, Opcodes.ANEWARRAY -> result.add(new Made(site, ELEMENTS));
        case Opcodes.MULTIANEWARRAY -> {
          result.add(new Made(site, ELEMENTS));
          result.storeElement(ANYWHERE, only(new Made(site, ELEMENTS + ELEMENTS)));
        }
        case Opcodes.AALOAD ->
            taken.get(0).loadElement(place(Operands.top(before, 1).get(0)), result);
        case Opcodes.ARETURN -> taken.get(0).passTo(flow.variable(method, site.path()));
        case Opcodes.ATHROW -> taken.get(0).passTo(flow.variable(THROWN, site.path().inSetUp()));
        default -> {}
      }
    }
  }

  /** Names the element that an index means. */
  private static String place(SourceValue index) {
    AbstractInsnNode source = index.insns.size() == 1 ? index.insns.iterator().next() : GIVEN;
    int opcode = source.getOpcode();
    if (opcode >= Opcodes.ICONST_0 && opcode <= Opcodes.ICONST_5) {
      return "[" + (opcode - Opcodes.ICONST_0) + "]";
    }
    return source instanceof IntInsnNode constant ? "[" + constant.operand + "]" : ANYWHERE;
  }

  /** Returns the operands of an instruction that can move an object. */
  private static List<SourceValue> taken(AbstractInsnNode instruction, Frame<SourceValue> before) {
    if (instruction instanceof MethodInsnNode call) {
      return Operands.given(call, before);
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      return Operands.top(before, Type.getArgumentCount(dynamic.desc));
    }
    int opcode = instruction.getOpcode();
    return Operands.top(
        before,
        switch (opcode) {
          case Opcodes.PUTFIELD, Opcodes.AALOAD -> 2;
          case Opcodes.GETFIELD, Opcodes.PUTSTATIC, Opcodes.ARETURN, Opcodes.ATHROW -> 1;
          default -> opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE ? 3 : 0;
        });
  }

  private Variable join(MethodNode method, Path path, SourceValue value) {
    List<Variable> sources =
        value.insns.stream()
            .map(
                source ->
                    source.equals(THROWN)
                        ? flow.variable(THROWN, path.inSetUp())
                        : flow.variable(method, path, source))
            .toList();
    if (sources.size() == 1) {
      return sources.get(0);
    }
    Variable any = flow.variable(Set.copyOf(sources));
    sources.forEach(source -> source.passTo(any));
    return any;
  }

  private Made make(Site site, String type) {
    Made object = new Made(site, type);
    noteMade(object);
    return object;
  }

  private void call(
      Site site, Dispatch dispatch, Program.Member called, List<Variable> given, Variable result) {
    if (!flow.isFirst(site, called, given, result)) {
      return;
    }
    String signature = called.name() + called.descriptor();
    List<MethodNode> named = hierarchy.resolve(called.owner(), signature);
    boolean isPrivate = named.stream().anyMatch(m -> (m.access & Opcodes.ACC_PRIVATE) != 0);
    if (dispatch != Dispatch.VIRTUAL || isPrivate) {
      named.forEach(method -> run(site, method, given, result));
      if (named.isEmpty()) {
        library.call(site, called, dispatch != Dispatch.STATIC, given, result);
      }
      return;
    }
    List<Variable> rest = given.subList(1, given.size());
    Variable others = flow.variable(site, called, given);
    given
        .get(0)
        .forEach(
            receiver -> {
              List<MethodNode> methods = hierarchy.resolve(receiver.type(), signature);
              if (receiver.site().instruction() instanceof InvokeDynamicInsnNode lambda
                  && lambda.name.equals(called.name())
                  && Type.getArgumentCount(lambda.bsmArgs[0].toString()) == rest.size()) {
                runLambda(site, receiver, lambda, rest, result);
              } else if (methods.isEmpty()) {
                others.add(receiver);
              }
              methods.forEach(method -> run(site, method, join(only(receiver), rest), result));
            });
    Runnable byLibrary =
        () ->
            hierarchy
                .ofLibrary(called)
                .ifPresent(member -> library.call(site, member, true, join(others, rest), result));
    // No variable holds the API's objects or strings, but each function is known.
    if (called.owner().startsWith("java/util/function/")) {
      others.forEach(function -> byLibrary.run());
    } else {
      byLibrary.run();
    }
  }

  private static List<Variable> join(Variable first, List<Variable> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }

  private void run(Site site, MethodNode method, List<Variable> given, Variable result) {
    Path path = site.path().then(site.instruction(), depth);
    enter(method, path);
    for (int i = 0; i < given.size(); i++) {
      given.get(i).passTo(flow.variable(method, path, Operands.ARGUMENTS.get(i)));
    }
    flow.variable(method, path).passTo(result);
  }

  private void runLambda(
      Site site, Made lambda, InvokeDynamicInsnNode maker, List<Variable> rest, Variable result) {
    Handle handle = (Handle) maker.bsmArgs[1];
    Program.Member body = Program.lambdaBody(maker).orElseThrow();
    List<Variable> given =
        Stream.concat(
                Stream.iterate(0, i -> i < Type.getArgumentCount(maker.desc), i -> i + 1)
                    .map(i -> flow.variable(lambda, i)),
                rest.stream())
            .toList();
    switch (handle.getTag()) {
      case Opcodes.H_INVOKESTATIC -> call(site, Dispatch.STATIC, body, given, result);
      case Opcodes.H_INVOKESPECIAL -> call(site, Dispatch.SPECIAL, body, given, result);
      case Opcodes.H_NEWINVOKESPECIAL -> {
        Made object = make(site, body.owner());
        result.add(object);
        call(site, Dispatch.SPECIAL, body, join(only(object), given), result);
      }
      default -> call(site, Dispatch.VIRTUAL, body, given, result);
    }
  }

  /** Lets a library call a lambda, or the methods that an object overrides, with any arguments. */
  void callBack(Site site, Made object, Variable arguments, Variable result) {
    if (object.site().instruction() instanceof InvokeDynamicInsnNode lambda) {
      int count = Type.getArgumentCount(lambda.bsmArgs[0].toString());
      runLambda(site, object, lambda, Collections.nCopies(count, arguments), result);
    }
    for (MethodNode method : hierarchy.calledByLibrary(object.type())) {
      List<Variable> rest = Collections.nCopies(Type.getArgumentCount(method.desc), arguments);
      run(site, method, join(only(object), rest), result);
    }
  }

  private static final class Catching extends Operands {
    /**
     * Gives a number argument a source. Without one, an argument that is set to a constant on one
     * branch would be taken for that constant.
     */
    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      SourceValue value = super.newParameterValue(isInstanceMethod, local, type);
      return value.insns.isEmpty() ? new SourceValue(value.size, GIVEN) : value;
    }

    @Override
    public SourceValue newExceptionValue(
        TryCatchBlockNode block, Frame<SourceValue> handler, Type type) {
      return new SourceValue(1, THROWN);
    }
  }
}
