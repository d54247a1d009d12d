package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.MajorityReach;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Table;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The times for which faults may keep a FIX login closed. One site has its socket, so no way is
 * healthy while the other takes it over. The limits are fixed, however long a takeover really took.
 */
public final class Takeovers {
  /** The venue keeps a silent socket for three heartbeats, and the lab's kills are silent too. */
  private static final long TAKEOVER_NS = 5_000_000_000L;

  /** The venue itself may have to start first. */
  private static final long RECONNECTION_NS = 7_000_000_000L;

  private final Map<String, Site> holderByLogin = new HashMap<>();
  private final NavigableMap<Long, Set<Site>> holdersFromNs =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Set.of()));

  private Takeovers() {}

  /** Returns no span for a run at the simulated exchange. */
  public static List<Span> of(Path directory, Conditions run, MajorityReach reach)
      throws IOException {
    if (!run.fix()) {
      return List.of();
    }
    Takeovers takeovers = new Takeovers();
    Row.readSome(directory, Table.LOGINS, takeovers::add);
    return takeovers.spans(run, reach);
  }

  /** The venue knows no site for a socket that closed before it read the Logon. */
  private void add(Row row) {
    boolean logon = row.choice("event", List.of("logon", "logout")).equals("logon");
    if (logon && !row.text("site").isEmpty()) {
      holderByLogin.put(row.text("login"), row.site("site"));
    } else {
      holderByLogin.remove(row.text("login"));
    }
    holdersFromNs.put(row.number("time_ns"), Set.copyOf(holderByLogin.values()));
  }

  private List<Span> spans(Conditions run, MajorityReach reach) {
    List<Span> spans = new ArrayList<>();
    for (Fault fault : run.faults()) {
      // A login that had no site to go to is taken once a fault ends.
      LongStream.of(fault.startNs(), fault.endNs())
          .filter(timeNs -> timeNs != Fault.NEVER)
          .filter(timeNs -> holders(timeNs).isEmpty() || fault.hits(Names.EXCHANGE))
          .forEach(timeNs -> spans.add(new Span(timeNs, timeNs + RECONNECTION_NS)));
      if (holders(fault.startNs()).stream()
          .anyMatch(site -> harms(fault, run.gatewayNode(site), run, reach))) {
        spans.add(new Span(fault.startNs(), fault.startNs() + TAKEOVER_NS));
      }
    }
    return Span.union(spans);
  }

  private Set<Site> holders(long timeNs) {
    return holdersFromNs.lowerEntry(timeNs).getValue();
  }

  private static boolean harms(Fault fault, String holder, Conditions run, MajorityReach reach) {
    Span onset = new Span(fault.startNs(), fault.startNs() + 1);
    return fault.stops(holder)
        || fault.blocksDisk(holder)
        || fault.stallsNs(holder) > 0
        || fault.impairs(holder, Names.EXCHANGE)
        || fault.impairs(Names.EXCHANGE, holder)
        || reach.apart(run.gatewayLane(), fault.startNs())
        || reach.cutOffSpans(holder, run.gatewayLane()).stream().anyMatch(onset::overlaps);
  }
}
