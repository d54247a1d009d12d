package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.api.Prices;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A change to some running strategies. A part that is empty changes nothing.
 *
 * @param strategy names or patterns, with commas between
 * @param jar the SHA-256 of new code
 * @param limits by {@link Limit#key}
 * @param add symbols to subscribe to
 * @param data the SHA-256 of each data set to attach
 * @param positions start-of-day positions, each as {@code AAPL=-300@187.25}
 * @param rollback whether to go back to the code before the last upgrade
 */
public record Edit(
    String strategy,
    String jar,
    String className,
    Map<String, String> parameters,
    List<String> unset,
    Map<String, Long> limits,
    List<String> add,
    List<String> drop,
    Map<String, String> data,
    List<String> detach,
    List<String> positions,
    boolean rollback) {
  private static final Pattern POSITION =
      Pattern.compile("(.+)=([-+]?\\d{1,10})@(\\d{1,9}(?:\\.\\d{1,4})?)");

  public Edit {
    parameters = Map.copyOf(Objects.requireNonNullElse(parameters, Map.of()));
    limits = Map.copyOf(Objects.requireNonNullElse(limits, Map.of()));
    data = Map.copyOf(Objects.requireNonNullElse(data, Map.of()));
  }

  Entry.Change.Action action() {
    if (rollback) {
      return Entry.Change.Action.ROLLBACK;
    } else if (!jar.isEmpty() && positions.isEmpty()) {
      return Entry.Change.Action.UPGRADE;
    }
    return positions.isEmpty() ? Entry.Change.Action.REVISE : Entry.Change.Action.SET_POSITIONS;
  }

  Deployment applyTo(AdminMessage.Description now, SymbolNames symbols) {
    Deployment next =
        Limit.apply(limits, now.deployment())
            .with(
                draft -> {
                  if (rollback) {
                    now.formerCode().ifPresent(draft::restore);
                  }
                  draft.jarHash = jar.isEmpty() ? draft.jarHash : jar;
                  draft.className = className.isEmpty() ? draft.className : className;
                  unset.forEach(draft.parameters::remove);
                  draft.parameters.putAll(parameters);
                  detach.forEach(draft.data::remove);
                  draft.data.putAll(data);
                  Arrays.stream(symbols.numbers("--add", add)).forEach(draft::subscribe);
                  Arrays.stream(symbols.numbers("--drop", drop)).forEach(draft::unsubscribe);
                  if (!positions.isEmpty()) {
                    draft.carry(
                        positions.stream()
                            .map(text -> parse(text, symbols))
                            .filter(held -> held.quantity() != 0)
                            .toList());
                  }
                });
    return symbols.describe(next, now.deployment());
  }

  private static Deployment.Carried parse(String text, SymbolNames symbols) {
    Matcher parts = POSITION.matcher(text);
    if (!parts.matches()) {
      throw new BadInputException("'" + text + "' is not a position such as AAPL=-300@187.25");
    }
    return new Deployment.Carried(
        symbols.number(text, parts.group(1)),
        Long.parseLong(parts.group(2)),
        Prices.of(Double.parseDouble(parts.group(3))));
  }
}
