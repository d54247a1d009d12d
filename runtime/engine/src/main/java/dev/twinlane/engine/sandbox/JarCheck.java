package dev.twinlane.engine.sandbox;

import dev.twinlane.api.Strategy;
import dev.twinlane.io.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Finds the strategies in a jar, and all that would keep one from being deployed. */
public final class JarCheck {
  private static final String STRATEGY = Type.getInternalName(Strategy.class);
  private static final int MAX_ANCESTORS = 100;

  private record Header(boolean isAbstract, List<String> parents) {}

  private final Map<String, byte[]> classes;

  /** Throws {@link BadInputException} if the bytes are no jar. */
  public JarCheck(byte[] jar) {
    classes = JarClasses.read(jar);
  }

  /** Returns the concrete classes that are strategies. Throws if there is none. */
  public List<String> strategies() {
    List<String> found =
        classes.keySet().stream()
            .filter(name -> isStrategy(name, 0))
            .filter(name -> !header(name).isAbstract)
            .map(name -> name.replace('/', '.'))
            .toList();
    if (found.isEmpty()) {
      throw new BadInputException("no class in the jar implements " + Strategy.class.getName());
    }
    return found;
  }

  /** Returns the jar's only strategy. Throws if it has none, or several. */
  public String onlyStrategy() {
    List<String> found = strategies();
    if (found.size() > 1) {
      throw new BadInputException("choose a strategy with --class: " + String.join(", ", found));
    }
    return found.get(0);
  }

  /** Returns each reason why a class cannot be deployed, one a line. */
  public List<String> problems(String className) {
    try {
      new StrategyCode(classes::get).admit(className);
      return List.of();
    } catch (BadInputException refusal) {
      List<String> all = everyProblem(className);
      return all.isEmpty() ? List.of(String.valueOf(refusal.getMessage())) : all;
    }
  }

  /** Loading names only the first few. A class that cannot even be read has none of these. */
  private List<String> everyProblem(String className) {
    try {
      return new Program(classes::get, className.replace('.', '/')).objections();
    } catch (RuntimeException | LinkageError damaged) {
      return List.of();
    }
  }

  private boolean isStrategy(String name, int depth) {
    if (!classes.containsKey(name) || depth > MAX_ANCESTORS) {
      return name.equals(STRATEGY);
    }
    return header(name).parents.stream().anyMatch(parent -> isStrategy(parent, depth + 1));
  }

  private Header header(String name) {
    try {
      ClassReader reader = new ClassReader(classes.get(name));
      return new Header(
          (reader.getAccess() & Opcodes.ACC_ABSTRACT) != 0,
          Stream.concat(Stream.ofNullable(reader.getSuperName()), Stream.of(reader.getInterfaces()))
              .toList());
    } catch (RuntimeException e) {
      throw new BadInputException(name + ".class is damaged, or is for a newer Java");
    }
  }
}
