package dev.twinlane.engine.sandbox;

import static dev.twinlane.engine.sandbox.ObjectFlow.ANYWHERE;
import static dev.twinlane.engine.sandbox.ObjectFlow.ELEMENTS;

import dev.twinlane.engine.sandbox.ObjectFlow.Made;
import dev.twinlane.engine.sandbox.ObjectFlow.Site;
import dev.twinlane.engine.sandbox.ObjectFlow.Variable;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/**
 * Says how objects pass through a call of the JDK or the API, by its descriptor. A parameter of
 * type {@code Object} is an element. Any other holds elements, or is a function that is called with
 * them.
 */
final class LibraryFlow {
  /** What a function such as {@code f.andThen(g)} is made of, as if it were a field. */
  private static final String FUNCTIONS = "()";

  private static final Type OBJECT = Type.getType(Object.class);
  private static final Pattern HOLDS_NOTHING =
      Pattern.compile(
          "java/(lang/(String|Long|Integer|Short|Byte|Double|Float|Boolean|Character)|math/\\w+)");
  private static final Pattern COPIES = Pattern.compile(".*\\.(clone|copyOf\\w*|arraycopy)");
  private static final Pattern SHOWS_FIRST = Pattern.compile("java/util/\\w+\\.(asList|subList)");
  private static final Pattern COMPOSES = Pattern.compile("java/util/(Comparator|function/\\w+)");

  /** The result has only what the function returns. */
  private static final Pattern MAPS = Pattern.compile("java/util/Optional\\.(map|flatMap)");

  /** The function returns no element, but what holds one. */
  private static final Pattern FLATTENS = Pattern.compile("java/util/Optional\\.(or|flatMap)");

  private final ObjectFlow flow;
  private final LateWrites code;

  LibraryFlow(ObjectFlow flow, LateWrites code) {
    this.flow = flow;
    this.code = code;
  }

  void call(
      Site site,
      Program.Member called,
      boolean hasReceiver,
      List<Variable> given,
      Variable result) {
    if (!flow.isFirst(called, site, given, result)) {
      return;
    }
    String name = called.owner() + "." + called.name();
    boolean copies = COPIES.matcher(name).matches();
    Variable elements = flow.variable(site, called, ELEMENTS);
    Variable functions = flow.variable(site, called, FUNCTIONS);
    Variable out = MAPS.matcher(name).matches() ? flow.variable(site, called) : elements;
    Variable returned = flow.variable(site, called, "returned");
    if (FLATTENS.matcher(name).matches()) {
      returned.load(ELEMENTS, out);
    } else {
      returned.passTo(out);
    }
    List<Type> types = called.argumentTypes(hasReceiver);
    for (int i = 0; i < Math.min(types.size(), given.size()); i++) {
      if (types.get(i).equals(OBJECT) && !copies) {
        given.get(i).passTo(elements);
      } else {
        given.get(i).load(ELEMENTS, elements);
        given.get(i).passTo(functions);
      }
    }
    Type type = Type.getReturnType(called.descriptor());
    boolean makesObject = type.getSort() >= Type.ARRAY;
    boolean composes = makesObject && COMPOSES.matcher(type.getInternalName()).matches();
    if (!composes && flow.isFirst(functions)) {
      functions.load(FUNCTIONS, functions);
      functions.forEach(function -> code.callBack(site, function, elements, returned));
    }
    for (Variable changed : JdkWriters.changed(called, given)) {
      code.change(site, changed);
      if (called.name().equals("sort")) {
        changed.forEach(table -> flow.addElements(table, ANYWHERE, flow.variable(table, ELEMENTS)));
      } else {
        changed.storeElement(ANYWHERE, elements);
      }
      if (called.name().equals("toArray")) {
        changed.passTo(result);
      }
    }
    // This is not listed in JdkWriters, because that would refuse jars that stored logs already
    // name.
    if (name.equals("java/lang/Character.toChars") && given.size() > 1) {
      code.change(site, given.get(1));
    }
    if (SHOWS_FIRST.matcher(name).matches()) {
      given.get(0).passTo(result);
    } else if (type.equals(OBJECT) && !copies) {
      out.passTo(result);
    } else if (makesObject && !HOLDS_NOTHING.matcher(type.getInternalName()).matches()) {
      Made made = new Made(site, type.getInternalName());
      result.add(made);
      flow.addElements(made, ANYWHERE, out);
      if (composes) {
        functions.passTo(flow.variable(made, FUNCTIONS));
      }
    }
  }
}
