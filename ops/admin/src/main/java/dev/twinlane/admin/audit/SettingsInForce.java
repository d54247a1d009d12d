package dev.twinlane.admin.audit;

import dev.twinlane.trail.SettingOrigins;
import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.Trail.Since;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A strategy's deployment at one position, put together from what each site knows of it. */
final class SettingsInForce {
  /** The last version that one site has, and the origins of its settings. */
  private record Account(
      long position,
      Deployment deployment,
      Map<String, Object> settings,
      Map<String, Since> origins) {}

  private final List<Account> accounts = new ArrayList<>();

  /** Takes one site's facts about an intent at that position. */
  void add(Trail.Facts facts) {
    for (Trail.Kept kept : facts.entries()) {
      Deployment deployment = StrategyHistory.deploymentOf(Entry.CODEC.fromBytes(kept.body()));
      if (deployment != null && !facts.origins().isEmpty()) {
        Map<String, Since> origins =
            facts.origins().stream().collect(Collectors.toMap(Since::setting, since -> since));
        accounts.add(
            new Account(
                kept.position(), deployment, SettingOrigins.settingsOf(deployment), origins));
        accounts.sort(Comparator.comparingLong(Account::position).reversed());
      }
    }
  }

  /** Returns null if no site has a version from that far back. */
  @Nullable Deployment deployment() {
    return accounts.isEmpty() ? null : accounts.get(0).deployment;
  }

  /** Returns where the {@link #deployment} stands in the log, or 0. */
  long position() {
    return accounts.isEmpty() ? 0 : accounts.get(0).position;
  }

  /** Returns the earliest version since which no site has seen a setting differ. */
  Since since(String setting) {
    Object value = accounts.get(0).settings.get(setting);
    List<Since> candidates = new ArrayList<>();
    long differedAt = 0;
    for (Account account : accounts) {
      Since own = account.origins.get(setting);
      if (own != null && Objects.equals(value, account.settings.get(setting))) {
        candidates.add(own);
        differedAt = Math.max(differedAt, own.differedAt());
      } else {
        differedAt = Math.max(differedAt, account.position);
      }
    }
    long after = differedAt;
    return candidates.stream()
        .filter(since -> since.position() > after)
        .min(Comparator.comparingLong(Since::position))
        .orElse(candidates.get(0));
  }
}
