package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** How a program's classes descend from each other and from the JDK's. */
final class ClassHierarchy {
  private record Declared(String owner, MethodNode method) {}

  private final Program program;
  private final Map<String, Set<String>> lines = new HashMap<>();
  private final Map<String, List<MethodNode>> calledByLibrary = new HashMap<>();
  private final Map<String, List<Declared>> bySignature;

  ClassHierarchy(Program program) {
    this.program = program;
    bySignature =
        program.classes().stream()
            .flatMap(type -> type.methods.stream().map(method -> new Declared(type.name, method)))
            .collect(
                Collectors.groupingBy(declared -> declared.method.name + declared.method.desc));
  }

  /** Returns a class and its supertypes, up to the first that is not the jar's on each branch. */
  Set<String> line(String name) {
    return lines.computeIfAbsent(name, this::climb);
  }

  private Set<String> climb(String name) {
    Set<String> line = new LinkedHashSet<>();
    ArrayDeque<String> next = new ArrayDeque<>(List.of(name));
    while (!next.isEmpty()) {
      String member = next.remove();
      if (line.add(member)) {
        program.reached(member).ifPresent(type -> addParents(type, next));
      }
    }
    return line;
  }

  private static void addParents(ClassNode type, ArrayDeque<String> names) {
    names.add(type.superName);
    names.addAll(type.interfaces);
  }

  /** Returns a class's own method with that name and descriptor, unless it is abstract. */
  List<MethodNode> declared(String type, String signature) {
    return bySignature.getOrDefault(signature, List.of()).stream()
        .filter(declared -> declared.owner.equals(type))
        .map(Declared::method)
        .filter(method -> (method.access & Opcodes.ACC_ABSTRACT) == 0)
        .toList();
  }

  /** Returns the jar's method that an object of a class runs, or the defaults that it may. */
  List<MethodNode> resolve(String type, String signature) {
    // Loading refuses a class that is its own ancestor, but the check may come first.
    return Stream.iterate(type, name -> program.reached(name).map(t -> t.superName).orElse(name))
        .limit(line(type).size())
        .map(name -> declared(name, signature))
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElseGet(
            () -> line(type).stream().flatMap(name -> declared(name, signature).stream()).toList());
  }

  /** Returns the methods of an object of a class that the JDK or the API may call. */
  List<MethodNode> calledByLibrary(String type) {
    return calledByLibrary.computeIfAbsent(
        type,
        first ->
            line(type).stream()
                .flatMap(name -> program.reached(name).stream())
                .flatMap(parent -> parent.methods.stream())
                .filter(method -> overridesLibrary(type, method))
                .toList());
  }

  /** Returns the method of the JDK or the API that a call runs unless the jar overrides it. */
  Optional<Program.Member> ofLibrary(Program.Member call) {
    return program.has(call.owner()) ? foreign(call) : Optional.of(call);
  }

  /** Returns the jar's methods that a call may run. */
  List<MethodNode> targets(Program.Member call) {
    return bySignature.getOrDefault(call.name() + call.descriptor(), List.of()).stream()
        .filter(
            declared ->
                line(call.owner()).contains(declared.owner)
                    || line(declared.owner).contains(call.owner()))
        .map(Declared::method)
        .toList();
  }

  /** Returns whether the JDK or the API may call a method, other than as a strategy's callback. */
  boolean overridesLibrary(String type, MethodNode method) {
    return (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0
        && line(type).stream()
            .filter(name -> !name.equals(Type.getInternalName(Strategy.class)))
            .flatMap(name -> platformClass(name).stream())
            .flatMap(parent -> Arrays.stream(parent.getMethods()))
            .anyMatch(found -> found.getName().equals(method.name));
  }

  /** Returns the member under the name of the JDK's class, unless it is the jar's or the API's. */
  Optional<Program.Member> foreign(Program.Member member) {
    if (!program.has(member.owner())) {
      return JarLoader.isApi(member.owner()) ? Optional.empty() : Optional.of(member);
    }
    Set<String> line = line(member.owner());
    if (line.stream()
        .flatMap(name -> program.reached(name).stream())
        .anyMatch(t -> has(t, member))) {
      return Optional.empty();
    }
    return line.stream()
        .filter(name -> jdkHas(name, member.name()))
        .findFirst()
        .map(name -> new Program.Member(name, member.name(), member.descriptor()));
  }

  private static boolean has(ClassNode type, Program.Member member) {
    return Stream.concat(
            type.methods.stream().map(method -> method.name + method.desc),
            type.fields.stream().map(field -> field.name + field.desc))
        .anyMatch((member.name() + member.descriptor())::equals);
  }

  private static boolean jdkHas(String name, String method) {
    return platformClass(name).stream()
        .filter(type -> !JarLoader.isApi(name))
        .flatMap(type -> Arrays.stream(type.getMethods()))
        .anyMatch(found -> found.getName().equals(method));
  }

  /** Returns a class of the JDK or the API. */
  static Optional<Class<?>> platformClass(String name) {
    ClassLoader loader =
        JarLoader.isApi(name)
            ? ClassHierarchy.class.getClassLoader()
            : ClassLoader.getPlatformClassLoader();
    try {
      return Optional.of(Class.forName(name.replace('/', '.'), false, loader));
    } catch (ClassNotFoundException e) {
      return Optional.empty();
    }
  }
}
