package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import java.util.List;

/**
 * Defines a jar's classes, with budgets written into them. Beside them it shows only the JDK, the
 * API, and the classes that charge the {@link Meter}.
 */
final class JarLoader extends ClassLoader {
  final Program program;
  private final ClassHierarchy hierarchy;
  final boolean forOneStrategy;

  JarLoader(Program program, boolean forOneStrategy) {
    super("strategy", ClassLoader.getPlatformClassLoader());
    this.program = program;
    this.forOneStrategy = forOneStrategy;
    hierarchy = new ClassHierarchy(program);
    // Both replicas must skip assert statements, whatever flags their JVMs have.
    setDefaultAssertionStatus(false);
  }

  /** Returns its classes if no other strategy shares them, and otherwise none. */
  List<Class<?>> classesOfOneStrategy() {
    return program.classes().stream()
        .filter(type -> forOneStrategy)
        .<Class<?>>map(type -> findLoadedClass(type.name.replace('/', '.')))
        .toList();
  }

  /** Returns whether an internal name belongs to the API. */
  static boolean isApi(String name) {
    return name.replace('/', '.').startsWith(Strategy.class.getPackageName() + ".");
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (isApi(name)
        || name.equals(Meter.class.getName())
        || name.equals(WorkPrices.class.getName())
        || name.equals(ChargedStrings.class.getName())) {
      return Meter.class.getClassLoader().loadClass(name);
    }
    String internalName = name.replace('.', '/');
    if (!program.has(internalName)) {
      throw new ClassNotFoundException(name);
    }
    byte[] bytes = Metering.rewrite(program.parse(internalName), program, hierarchy);
    return defineClass(name, bytes, 0, bytes.length);
  }
}
