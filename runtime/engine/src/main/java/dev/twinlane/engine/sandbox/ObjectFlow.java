package dev.twinlane.engine.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;

/** Works out which objects each variable may hold, from rules on how they pass between them. */
final class ObjectFlow {
  /** An array's, a list's or an optional's elements, as if they were one field. */
  static final String ELEMENTS = "[]";

  /** Those of the {@link #ELEMENTS} that may be at any index. */
  static final String ANYWHERE = "[?]";

  /**
   * How code came to run. Runs that differ in this are kept apart, so that a helper may fill a
   * table during set-up and a local array later.
   */
  record Path(boolean inSetUp, List<AbstractInsnNode> lastCalls) {
    Path then(AbstractInsnNode call, int depth) {
      return new Path(
          inSetUp, Stream.concat(Stream.of(call), lastCalls.stream()).limit(depth).toList());
    }
  }

  /** One instruction on one path. */
  record Site(AbstractInsnNode instruction, Path path) {}

  /** Stands for all the objects of a type that a site makes. */
  record Made(Site site, String type) {}

  /** A value, an argument, a result or a field. */
  final class Variable {
    private final Set<Made> objects = new HashSet<>();
    private final List<Consumer<Made>> rules = new ArrayList<>();
    private final Set<Variable> targets = new HashSet<>();

    private Variable() {
      steps++;
    }

    void add(Made object) {
      if (objects.add(object)) {
        rules.forEach(rule -> later(() -> rule.accept(object)));
      }
    }

    /** Applies a rule to each object that it holds, now or later. */
    void forEach(Consumer<Made> rule) {
      rules.add(rule);
      objects.forEach(object -> later(() -> rule.accept(object)));
    }

    /** Returns whether it holds some objects, and none but such. */
    boolean holdsOnly(Predicate<Made> such) {
      return !objects.isEmpty() && objects.stream().allMatch(such);
    }

    void passTo(Variable target) {
      if (targets.add(target)) {
        forEach(target::add);
      }
    }

    void load(String field, Variable into) {
      forEach(object -> variable(object, field).passTo(into));
    }

    void store(String field, Variable from) {
      forEach(object -> from.passTo(variable(object, field)));
    }

    /** {@code place} names one index, or is {@link #ANYWHERE}. */
    void storeElement(String place, Variable from) {
      forEach(object -> addElements(object, place, from));
    }

    void loadElement(String place, Variable into) {
      if (place.equals(ANYWHERE)) {
        load(ELEMENTS, into);
      } else {
        load(place, into);
        load(ANYWHERE, into);
      }
    }
  }

  private final Map<List<Object>, Variable> variables = new HashMap<>();
  private final Set<List<Object>> begun = new HashSet<>();
  private final ArrayDeque<Runnable> work = new ArrayDeque<>();
  private long steps;

  /** Returns the same variable for equal names. */
  Variable variable(Object... name) {
    return variables.computeIfAbsent(List.of(name), first -> new Variable());
  }

  void addElements(Made holder, String place, Variable from) {
    from.passTo(variable(holder, ELEMENTS));
    from.passTo(variable(holder, place));
  }

  /** Returns true only the first time that it is given a name. */
  boolean isFirst(Object... name) {
    return begun.add(List.of(name));
  }

  void later(Runnable step) {
    steps++;
    work.add(step);
  }

  /** Applies the rules until no variable grows. Returns false if that would take too many steps. */
  boolean settle(long maxSteps) {
    while (!work.isEmpty() && steps <= maxSteps) {
      work.remove().run();
    }
    return steps <= maxSteps;
  }
}
