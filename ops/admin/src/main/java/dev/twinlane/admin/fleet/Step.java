package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.SavedState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.DeployMessage.Prepare.Scrutiny;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is to be logged for one strategy.
 *
 * @param before the strategy as the log has it, or null if this deploys it
 * @param where the place in a file that asks for it, or empty
 * @param known whether it repeats a deployment that was taken before, and needs no trial
 */
record Step(
    DeployMessage.@Nullable Description before,
    Entry.Change.Action action,
    Deployment next,
    int worker,
    String where,
    boolean known) {
  private static final int FACTS_SHOWN = 50;

  static Step deploying(Deployment first, String where, boolean known) {
    return new Step(null, Entry.Change.Action.REVISE, first, first.worker(), where, known);
  }

  /** {@code now} has the deployment in force. */
  static Step changing(
      DeployMessage.Description now,
      Entry.Change.Action asked,
      Deployment next,
      int worker,
      String where) {
    boolean upgrades = asked == Entry.Change.Action.REVISE && !next.hasSameCode(now.deployment());
    return new Step(
        now, upgrades ? Entry.Change.Action.UPGRADE : asked, next, worker, where, false);
  }

  /**
   * Returns it as the next change, if those that came between have left the deployment as it was.
   */
  Optional<Step> following(DeployMessage.Description now) {
    boolean fits =
        before != null
            && now.changes() > before.changes()
            && !now.pending()
            && now.deployment().isSameAs(before.deployment());
    return Optional.of(new Step(now, action, next, worker, where, known)).filter(any -> fits);
  }

  Scrutiny scrutiny() {
    if (before == null) {
      boolean restores = next.data().containsKey(SavedState.DATA_SET);
      return known ? Scrutiny.LOAD : restores ? Scrutiny.RESTORE : Scrutiny.START;
    }
    return next.hasSameCode(before.deployment()) ? Scrutiny.LOAD : Scrutiny.ADMIT;
  }

  /** A rollback that brings parameters of its own must have them checked, as an upgrade does. */
  Entry.Change.Action triedAs() {
    boolean exact = before != null && before.formerCode().equals(Optional.of(next.code()));
    return action == Entry.Change.Action.ROLLBACK && !exact ? Entry.Change.Action.UPGRADE : action;
  }

  /** Refuses a new subscription that would bring no ticks. A restored strategy keeps its own. */
  void requireListed(SymbolNames symbols) {
    if (known || scrutiny() == Scrutiny.RESTORE) {
      return;
    }
    int[] had = before == null ? new int[0] : before.deployment().subscribed();
    for (int symbol : next.subscribed()) {
      if (symbols.instrument(symbol).filter(one -> one.lineage().delisted()).isPresent()
          && Arrays.stream(had).noneMatch(own -> own == symbol)) {
        throw new BadInputException(
            "%s is delisted, so %s would get no prices; symbol add lists it again"
                .formatted(symbols.name(symbol), name()));
      }
    }
  }

  String name() {
    return next.name();
  }

  /** The same start-of-day positions mean something new on each day, so they always count. */
  boolean changesNothing() {
    return before != null && !before.pending() && !action.setsPositions() && !differsFromLog();
  }

  boolean differsFromLog() {
    return before == null || !next.isSameAs(before.deployment());
  }

  Entry entry(String who) {
    if (before == null) {
      return new Entry.Deploy(next, who);
    }
    return new Entry.Change(action, next, before.changes() + 1, who);
  }

  /** Says in one line what it does. */
  String describe(SymbolNames symbols) {
    if (before == null) {
      return "+ %s: %s in jar %s, %d symbols, home %s"
          .formatted(
              name(), next.className(), next.version(), next.symbols().length, next.home().label());
    }
    Map<String, String> was = facts(before.deployment(), symbols);
    Map<String, String> is = facts(next, symbols);
    return Stream.concat(was.keySet().stream(), is.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(was.get(key), is.get(key)))
        .limit(FACTS_SHOWN)
        .map(
            key ->
                key
                    + " "
                    + was.getOrDefault(key, "(none)")
                    + " -> "
                    + is.getOrDefault(key, "(none)"))
        .collect(Collectors.joining("; ", "~ " + name() + ": ", ""));
  }

  private static Map<String, String> facts(Deployment deployment, SymbolNames symbols) {
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("jar", deployment.version());
    facts.put("class", deployment.className());
    facts.put(
        "symbols",
        Arrays.stream(deployment.subscribed())
            .mapToObj(symbols::name)
            .collect(Collectors.joining(",")));

    Limit.of(deployment).forEach((key, value) -> facts.put(key, value.toString()));
    deployment.parameters().forEach((key, value) -> facts.put("parameters." + key, value));
    deployment.data().forEach((key, hash) -> facts.put("data." + key, hash));
    for (Instrument one : deployment.instruments().unpack()) {
      facts.put(
          "listing." + one.name(),
          "tick "
              + one.exactTickSize().toPlainString()
              + " lot "
              + one.lotSize()
              + (one.pricing().multiplier() == 1
                  ? ""
                  : " multiplier " + one.pricing().exactMultiplier().toPlainString()));
    }
    return facts;
  }
}
