package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.placement.Layout;
import dev.twinlane.admin.placement.Planner;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds new strategies their sites, lanes and workers, each in view of those before it. */
final class NewStrategyPlacer {
  private final Layout layout;
  private final SymbolNames symbols;
  private final List<Layout.Tenant> tenants;
  private final Map<String, Entry.Claim> claims = new HashMap<>();
  private final int[] laneSizes;
  private int nextNumber;

  /** {@code claimed} are the claims that their names have already. */
  NewStrategyPlacer(Layout layout, SymbolNames symbols, List<Entry.Claim> claimed) {
    this.layout = layout;
    this.symbols = symbols;
    tenants = new ArrayList<>(layout.tenants());
    laneSizes = new int[layout.lanes()];
    for (Layout.Tenant tenant : tenants) {
      laneSizes[tenant.lane()]++;
      nextNumber = Math.max(nextNumber, tenant.number() + 1);
    }
    claimed.forEach(claim -> claims.put(claim.name(), claim));
  }

  /** Returns a first deployment. Its number is only a wish until the name is claimed. */
  Deployment place(Spec spec) {
    Optional<Site> wished = spec.homeSite();
    Entry.Claim claim = claims.get(spec.name());
    // A repeat goes where the first attempt may still arrive, unless it wants the other site.
    int lane =
        claim != null && suits(claim.lane(), wished)
            ? claim.lane()
            : IntStream.range(0, laneSizes.length)
                .filter(each -> suits(each, wished))
                .boxed()
                .min(Comparator.comparingInt(each -> laneSizes[each]))
                .orElseThrow();
    Site home = wished.orElse(siteOf(laneSizes.length == 1 ? nextNumber : lane));
    int number = nextNumber++;
    Deployment first = spec.start(number, lane, home, 0, symbols);
    long bytes = first.stateBytes();
    Planner planner = new Planner(new Layout(layout.lanes(), layout.pairs(), tenants));
    int worker = spec.worker() == 0 ? planner.choose(spec.name(), lane, bytes) : spec.worker();
    planner.checkRoom(worker, spec.name(), bytes);
    laneSizes[lane]++;
    tenants.add(planner.newcomer(spec.name(), lane, worker, bytes));
    return first.withWorker(worker).withSeries(OrderIds.drawSeries());
  }

  private boolean suits(int lane, Optional<Site> home) {
    return home.isEmpty() || laneSizes.length == 1 || siteOf(lane) == home.get();
  }

  /** Even lanes hold North's strategies, and odd lanes South's. */
  private static Site siteOf(int lane) {
    return lane % 2 == 0 ? Site.NORTH : Site.SOUTH;
  }
}
