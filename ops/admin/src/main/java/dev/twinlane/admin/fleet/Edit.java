package dev.twinlane.admin.fleet;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A change to some running strategies. A part that is empty changes nothing, but for {@code
 * positions}.
 *
 * @param strategy names or patterns, with commas between
 * @param jar the SHA-256 of new code
 * @param limits by {@link Limit#key}
 * @param add symbols to subscribe to
 * @param data the SHA-256 of each data set to attach
 * @param positions start-of-day positions, each as {@code AAPL=-300@187.25}, or null to leave those
 * @param only whether the symbols that {@code positions} does not name stay as they are
 * @param clearOthers whether those may be zeroed. With neither, it is refused if that would erase
 *     any
 * @param split whether the positions are the old ones after a split. The others then stay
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
    @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL) @Nullable List<String> positions,
    boolean only,
    boolean clearOthers,
    boolean split,
    boolean rollback) {
  private static final Pattern POSITION =
      Pattern.compile("(.+)=([-+]?\\d{1,10})(?:\\.0*)?@(-?\\d{1,9}(?:\\.\\d{1,9})?)");

  public Edit {
    parameters = Map.copyOf(Objects.requireNonNullElse(parameters, Map.of()));
    limits = Map.copyOf(Objects.requireNonNullElse(limits, Map.of()));
    data = Map.copyOf(Objects.requireNonNullElse(data, Map.of()));
  }

  /**
   * Returns this as the operator's action of that name means it. Throws {@link BadInputException}
   * if it lacks the action's own part, or has one that the record would file under a wrong name.
   */
  public Edit as(String action) {
    boolean newCode = !jar.isEmpty() || !className.isEmpty();
    boolean setsPositions = action.equals("set-positions");
    require(
        !setsPositions || positions != null,
        "set-positions needs positions; an empty list with clearOthers zeroes all");
    require(
        !(only || split) || !clearOthers, "the other positions can stay or be cleared, not both");
    require(
        setsPositions || !(only || clearOthers || split),
        "only set-positions takes only, clearOthers or split");
    require(
        setsPositions || positions == null || positions.isEmpty(),
        "only set-positions takes positions");
    require(newCode || !action.equals("upgrade"), "upgrade needs a jar or a className");
    require(!newCode || action.equals("upgrade"), "only upgrade takes a jar or a className");
    require(!rollback || action.equals("rollback"), "only rollback goes back to earlier code");
    return new Edit(
        strategy,
        jar,
        className,
        parameters,
        unset,
        limits,
        add,
        drop,
        data,
        detach,
        setsPositions ? positions : null,
        only,
        clearOthers,
        split,
        action.equals("rollback"));
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new BadInputException(cause);
    }
  }

  Entry.Change.Action action() {
    if (rollback) {
      return Entry.Change.Action.ROLLBACK;
    } else if (!jar.isEmpty() && positions == null) {
      return Entry.Change.Action.UPGRADE;
    }
    if (positions == null) {
      return Entry.Change.Action.REVISE;
    }
    if (split) {
      return Entry.Change.Action.SPLIT_POSITIONS;
    }
    return only ? Entry.Change.Action.CORRECT_POSITIONS : Entry.Change.Action.SET_POSITIONS;
  }

  Deployment applyTo(DeployMessage.Description now, SymbolNames symbols) {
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
                  if (positions != null) {
                    draft.carry(positions.stream().map(text -> parse(text, symbols)).toList());
                  }
                });
    return symbols.describe(next, now.deployment());
  }

  private static Deployment.Carried parse(String text, SymbolNames symbols) {
    Matcher parts = POSITION.matcher(text);
    if (!parts.matches()) {
      throw new BadInputException("'" + text + "' is not a position such as AAPL=-300@187.25");
    }
    int symbol = symbols.number(text, parts.group(1));
    return new Deployment.Carried(
        symbol,
        Long.parseLong(parts.group(2)),
        symbols.pricing(symbol).storeCost(new BigDecimal(parts.group(3))));
  }
}
