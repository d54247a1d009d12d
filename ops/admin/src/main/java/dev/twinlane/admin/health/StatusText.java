package dev.twinlane.admin.health;

import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.feed.FeedControl;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.MemberStatus;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A cluster's {@link Health}, for people and for programs. */
public final class StatusText {
  private static final int NAMES_SHOWN = 4;

  private StatusText() {}

  public static String json(Health health) throws IOException {
    return Json.write(health);
  }

  public static List<String> lines(Health health) {
    List<String> lines = new ArrayList<>();
    List<StrategyHealth> strategies = health.strategies();

    lines.add(headline(health.ready(), Health.live(strategies)));
    health.alerts().forEach(alert -> lines.add("ALERT    " + alert.line()));
    health.waiting().forEach(reason -> lines.add("waiting  " + reason));
    health.drained().forEach(worker -> lines.add("drained  " + worker));
    health.maintenance().forEach(node -> lines.add("in maintenance: " + node));
    health.retired().forEach(worker -> lines.add("retired  worker " + worker));
    strategies.stream()
        .filter(s -> s.movingTo() != 0)
        .collect(Collectors.groupingBy(StrategyHealth::movingTo, TreeMap::new, Collectors.toList()))
        .forEach((to, group) -> lines.add("moving   " + names(group) + " to worker " + to));
    groups(strategies, s -> s.stopped().equals("retired") ? List.of("retired") : restraints(s))
        .forEach((how, group) -> lines.add(format("%-8s %s", how, names(group))));
    addGroups(
        lines, strategies, "faulted", s -> s.state() == StrategyState.FAULTED ? s.detail() : "");
    addGroups(lines, strategies, LoneState.HASHES, LoneState::doubt);
    addGroups(lines, strategies, "away", StrategyHealth::away);
    groups(strategies, s -> s.risk().describeHalts())
        .forEach((halt, group) -> lines.add(format("halt     %s: %s", names(group), halt)));
    addGroups(lines, strategies, "denied", s -> s.risk().lastDenial());
    addGroups(lines, strategies, "waiting", StrategyHealth::waiting);
    long cancelled = strategies.stream().mapToLong(StrategyHealth::cancelledUnsent).sum();
    if (cancelled > 0) {
      long unseen = strategies.stream().mapToLong(StrategyHealth::unacknowledged).sum();
      lines.add(
          "note     intents cancelled unsent so far: "
              + cancelled
              + ", not acknowledged: "
              + unseen);
    }
    if (health.tradingDay() > 0) {
      lines.add("day      " + health.tradingDay());
    }
    if (health.witness() != null) {
      lines.add("witness  " + health.witness().text());
    }
    addLogins(health, lines);
    addFeeds(health, lines);
    addMembers(health, lines);
    addWorkers(health, lines);
    return lines;
  }

  private static String headline(boolean ready, List<StrategyHealth> live) {
    boolean closed =
        count(live, StrategyHealth::trading) == 0
            && count(live, s -> s.state() == StrategyState.CLOSED) > 0;
    StrategyState counted = closed ? StrategyState.CLOSED : StrategyState.TRADING;
    long all = count(live, s -> s.state() == counted);
    long north = count(live, s -> s.state() == counted && s.emitter().equals(Site.NORTH.label()));
    StringBuilder text =
        new StringBuilder(
            format(
                "%s: %d of %d known strategies %s (%d from north, %d from south), %d with a ready standby",
                ready ? "READY" : "NOT READY",
                all,
                live.size(),
                closed ? "waiting for the market to open" : "trading",
                north,
                all - north,
                count(live, StrategyHealth::standbyReady)));
    for (StrategyState state : StrategyState.values()) {
      long count = count(live, s -> s.state() == state);
      if (count > 0 && state != counted) {
        text.append("; ").append(count).append(' ').append(state.label().toUpperCase(Locale.ROOT));
      }
    }
    return text.toString();
  }

  /** Adds a line for each remark, with the strategies that share it. */
  private static void addGroups(
      List<String> lines,
      List<StrategyHealth> strategies,
      String label,
      Function<StrategyHealth, String> remark) {
    groups(strategies, s -> remark.apply(s).isEmpty() ? List.of() : List.of(remark.apply(s)))
        .forEach((text, group) -> lines.add(format("%-8s %s: %s", label, names(group), text)));
  }

  private static Map<String, List<StrategyHealth>> groups(
      List<StrategyHealth> strategies, Function<StrategyHealth, List<String>> remarks) {
    Map<String, List<StrategyHealth>> groups = new TreeMap<>();
    for (StrategyHealth one : strategies) {
      remarks
          .apply(one)
          .forEach(text -> groups.computeIfAbsent(text, any -> new ArrayList<>()).add(one));
    }
    return groups;
  }

  private static void addLogins(Health health, List<String> lines) {
    String row = "%-18s %-6s %-10s %-6s %10s %10s %10s  %s";
    if (!health.logins().isEmpty()) {
      lines.addAll(
          List.of(
              "",
              format(
                  row,
                  "login",
                  "for",
                  "stage",
                  "holder",
                  "next out",
                  "next in",
                  "unanswered",
                  "venue")));
    }
    for (GatewayHealth.Login login : health.logins()) {
      lines.add(
          format(
              row,
              login.name(),
              login.use(),
              login.stage(),
              login.holder(),
              login.nextOutgoing(),
              login.nextIncoming(),
              login.unanswered(),
              login.venue()));
    }
    health
        .siteLoss()
        .forEach(
            (venue, cost) -> lines.add(format("at %s, if a site falls silent: %s", venue, cost)));
  }

  private static void addFeeds(Health health, List<String> lines) {
    String row = "%-18s %-10s %-7s %-6s %12s %10s %10s";
    if (!health.feeds().isEmpty()) {
      lines.addAll(
          List.of(
              "",
              format(row, "feed", "session", "serving", "lines", "messages", "requests", "lost")));
    }
    health
        .feeds()
        .forEach(
            (endpoint, feed) ->
                lines.add(
                    format(
                        row,
                        feed.label(endpoint),
                        feed.session(),
                        feed.serving() ? "yes" : "no",
                        feed.lines().stream().filter(FeedControl.Line::heard).count()
                            + " of "
                            + feed.lines().size(),
                        feed.nextMessage() - 1,
                        feed.requests(),
                        feed.lostMessages())));
  }

  private static void addMembers(Health health, List<String> lines) {
    String row = "%-18s %-10s %6s %14s %14s %10s";
    if (!health.members().isEmpty()) {
      lines.addAll(
          List.of("", format(row, "log", "role", "term", "last", "committed", "stored MB")));
    }
    health
        .members()
        .forEach(
            (node, lanes) -> {
              for (MemberStatus lane : lanes) {
                String name = Names.endpoint(node, lane.lane());
                long megabytes = lane.storedBytes() >> 20;
                lines.add(
                    format(
                        row,
                        name,
                        lane.role(),
                        lane.term(),
                        lane.lastPosition(),
                        lane.commitPosition(),
                        megabytes));
              }
            });
  }

  private static void addWorkers(Health health, List<String> lines) {
    String row = "%-18s %8s %8s %8s %14s %10s";
    if (!health.workers().isEmpty()) {
      lines.addAll(
          List.of(
              "", format(row, "worker", "replicas", "emitting", "loading", "position", "lag ms")));
    }
    health
        .workers()
        .forEach(
            (name, lane) ->
                lines.add(
                    format(
                        row,
                        name,
                        lane.replicas(),
                        lane.emitting(),
                        lane.loading(),
                        lane.position(),
                        lane.lagNs() / 1_000_000)));
  }

  /** Returns the first few names, and how many more there are. */
  public static String names(List<StrategyHealth> group) {
    String shown =
        group.stream()
            .limit(NAMES_SHOWN)
            .map(StrategyHealth::name)
            .collect(Collectors.joining(", "));
    return group.size() > NAMES_SHOWN
        ? shown + " and " + (group.size() - NAMES_SHOWN) + " more"
        : shown;
  }

  private static long count(List<StrategyHealth> strategies, Predicate<StrategyHealth> test) {
    return strategies.stream().filter(test).count();
  }

  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }

  /** A fault that gives a strategy its state has a line of its own, with the cause. */
  private static List<String> restraints(StrategyHealth one) {
    return one.risk().restraints().stream()
        .filter(how -> one.state() != StrategyState.FAULTED || !how.equals(one.state().label()))
        .toList();
  }
}
