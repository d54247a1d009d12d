package dev.twinlane.admin.fleet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.client.StoredFiles;
import dev.twinlane.admin.client.Turn;
import dev.twinlane.admin.health.Health;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.LimitEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's requests to deploy and change strategies. Each is safe to repeat. It throws {@link
 * BadInputException} only if nothing has changed.
 *
 * @param seen a strategy that was deployed or changed after this is left alone
 * @param who the name that the log records
 */
public record Fleet(Roster roster, LogSeen seen, String who) {
  /**
   * What the cluster's strategies are to be.
   *
   * @param prune whether to retire those that are not listed, and remove such groups
   * @param groups null leaves all groups as they are
   * @param stoppedGroups those of them that are to be stopped for their loss, as in a backup
   */
  public record Target(
      List<Spec> strategies,
      boolean prune,
      @JsonInclude(JsonInclude.Include.NON_NULL)
          @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL)
          @Nullable List<GroupSpec> groups,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> stoppedGroups) {
    public Target(List<Spec> strategies, boolean prune) {
      this(strategies, prune, null, List.of());
    }
  }

  /** Compares the cluster with the groups of a target that has no strategies. */
  public Plan planGroups(Target target) throws IOException {
    GroupChange change = groupsAlone(target);
    List<String> lines = change.pending();
    int pending = lines.size();
    lines.addAll(change.remarks(roster.names()));
    return Plan.of(List.of(), List.of(), lines, pending, roster.shown());
  }

  public Outcome applyGroups(Target target) throws IOException {
    return groupsAlone(target).commit(seen, who);
  }

  /** Changes a part of one group, or makes it. */
  public Outcome setGroup(GroupSpec spec, List<String> unrestricted) throws IOException {
    GroupChange change = GroupChange.editing(roster, spec, unrestricted);
    List<String> lines = new ArrayList<>(change.remarks(roster.names()));
    lines.addAll(change.lines());
    return Outcome.join(List.of(new Outcome(lines, true), change.commit(seen, who)));
  }

  public Outcome resumeGroup(String name) throws IOException {
    GroupChange change = GroupChange.resuming(roster, name);
    String news =
        change.lines().isEmpty()
            ? "Group %s is not stopped for its loss, so there is nothing to resume."
            : "Group %s trades again, and may lose as much once more today.";
    return Outcome.join(List.of(Outcome.of(news.formatted(name)), change.commit(seen, who)));
  }

  private GroupChange groupsAlone(Target target) throws IOException {
    if (target.groups == null || !target.strategies.isEmpty()) {
      throw new BadInputException("this action takes groups, and no strategies");
    }
    return GroupChange.toward(roster, target);
  }

  /** Compares the cluster with a target. {@code deployOnly} is as for {@link #deploy}. */
  public Plan plan(Target target, boolean deployOnly) throws IOException {
    Difference difference = Difference.of(roster, target.strategies, deployOnly);
    List<String> lines = new ArrayList<>();
    difference.steps().stream()
        .filter(Step::differsFromLog)
        .forEach(step -> lines.add(step.describe(roster.symbols)));
    for (Health.StrategyHealth one : difference.unlisted()) {
      lines.add(
          target.prune
              ? "- " + one.name() + ": is retired"
              : "  " + one.name() + ": is not listed, and stays");
    }
    lines.addAll(roster.gaps());
    int retired = target.prune ? difference.unlisted().size() : 0;
    int groups = 0;
    if (target.groups != null) {
      GroupChange change = GroupChange.toward(roster, target);
      groups = change.pending().size();
      lines.addAll(change.pending());
      lines.addAll(
          change.remarks(
              Stream.concat(roster.names().stream(), target.strategies.stream().map(Spec::name))
                  .toList()));
    }
    return Plan.of(
        difference.steps(),
        difference.running(),
        lines,
        difference.steps().size() + retired + groups,
        roster.shown());
  }

  public Plan plan(Edit edit) throws IOException {
    List<Step> steps = steps(edit);
    return Plan.of(steps, List.of(), List.of(), steps.size(), seen);
  }

  /** Starts strategies. One that runs already must be exactly as asked. */
  public Outcome deploy(List<Spec> specs, long dataBytes) throws IOException {
    return roll(Difference.of(roster, specs, true), dataBytes);
  }

  public Outcome apply(Target target, long dataBytes) throws IOException {
    Difference difference = Difference.of(roster, target.strategies, false);
    List<Health.StrategyHealth> leaving = target.prune ? difference.unlisted() : List.of();
    requireSeen(difference.steps());
    List<DeployMessage.Description> described = roster.describe(leaving);
    for (int i = 0; i < leaving.size(); i++) {
      roster.client(leaving.get(i)).requireSeen(seen, described.get(i));
    }
    Parallel.map(leaving, roster::requireFlat);
    GroupChange groups = target.groups == null ? null : GroupChange.toward(roster, target);
    Rollout rollout = rehearsed(difference, dataBytes);

    List<Outcome> outcomes = new ArrayList<>();
    boolean loosens;
    try (Turn turn = rollout.takeTurn()) {
      rollout.checkAgain(seen);
      if (groups != null && !groups.lines().isEmpty()) {
        roster.groups().requireSeen(seen);
      }

      // Strategies leave under their old limits. The others change under the stricter of both.
      loosens = groups != null && !difference.steps().isEmpty() && groups.keepLimits();
      outcomes.add(new Steering(roster, seen, who).retireEach(leaving, false, false));
      if (groups != null) {
        Outcome limited = groups.commit(seen, who);
        if (!loosens) {
          outcomes.add(limited);
        }
      }
      outcomes.add(rollout.commit("is as listed", turn::close));
    }

    if (groups != null && loosens) {
      LogSeen now = LogSeen.whenHeard(roster.operator, LimitEntry.Policy.LANE, roster.timeout);
      GroupChange rest = GroupChange.toward(roster, target);
      outcomes.add(rest.commit(rest.follows(groups) ? now : seen, who));
    }
    return Outcome.join(outcomes);
  }

  /** Changes strategies. {@code done} says how one stands afterwards. */
  public Outcome revise(Edit edit, long dataBytes, boolean dryRun, String done) throws IOException {
    Map<Boolean, List<Step>> byIdle =
        steps(edit).stream().collect(Collectors.partitioningBy(Step::changesNothing));
    requireSeen(byIdle.getOrDefault(false, List.of()));
    requireFillsRead(byIdle.getOrDefault(false, List.of()));
    Rollout rollout =
        new Rollout(roster, who, byIdle.getOrDefault(false, List.of())).erasing(edit.clearOthers());
    List<Outcome> outcomes = new ArrayList<>(List.of(rollout.rehearse(dataBytes)));
    if (!dryRun) {
      outcomes.add(rollout.commitInTurn(seen, done));
    }
    String idle =
        edit.rollback()
            ? "has no earlier code to go back to, and is unchanged"
            : "needs no change, and is as asked";
    outcomes.addAll(
        Parallel.map(
            byIdle.getOrDefault(true, List.of()),
            step -> roster.past(step, Objects.requireNonNull(step.before()), false, idle)));
    return Outcome.join(outcomes);
  }

  private void requireFillsRead(List<Step> steps) throws IOException {
    List<Step> setting = steps.stream().filter(step -> step.action().setsPositions()).toList();
    if (setting.isEmpty()) {
      return;
    }
    int[] symbols = setting.stream().flatMapToInt(Fleet::symbolsSet).toArray();
    String obstacle = roster.unreadFills().againstCorrection(symbols).orElse(null);
    if (obstacle == null) {
      return;
    }
    for (Step step : setting) {
      // This may be the repeat of a command whose answer was unsure.
      if (!step.differsFromLog() || Objects.requireNonNull(step.before()).pending()) {
        throw new IOException(
            "an earlier command may have set these positions of %s. They are not set again, since %s"
                .formatted(step.name(), obstacle));
      }
    }
    String whose = setting.size() == 1 ? setting.get(0).name() : "each strategy";
    throw new BadInputException(whose + " is unchanged, since " + obstacle);
  }

  private static IntStream symbolsSet(Step step) {
    return step.action().setsOnlyNamedPositions()
        ? step.next().carried().stream().mapToInt(Deployment.Carried::symbol)
        : Arrays.stream(step.next().symbols());
  }

  /** From here on, the leader refuses a change that another has come before. */
  private void requireSeen(List<Step> steps) throws IOException {
    for (Step step : steps) {
      if (step.before() != null) {
        roster.client(step).requireSeen(seen, step.before());
      }
    }
  }

  private Outcome roll(Difference difference, long dataBytes) throws IOException {
    return rehearsed(difference, dataBytes).commitInTurn(seen, "is as listed");
  }

  private Rollout rehearsed(Difference difference, long dataBytes) throws IOException {
    new StoredFiles(roster.operator, roster.timeout)
        .supply(difference.steps().stream().map(Step::next).toList(), difference.running());
    Rollout tried = new Rollout(roster, who, difference.steps()).since(seen);
    tried.rehearse(dataBytes);
    return tried;
  }

  private List<Step> steps(Edit edit) throws IOException {
    List<Health.StrategyHealth> chosen = roster.selectSettled(edit.strategy());
    List<DeployMessage.Description> described = roster.describe(chosen);
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < chosen.size(); i++) {
      DeployMessage.Description now = described.get(i);
      Deployment next = edit.applyTo(now, roster.symbols);
      next.checkFollows(now.deployment());
      steps.add(Step.changing(now, edit.action(), next, chosen.get(i).worker(), ""));
    }
    return steps;
  }
}
