package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolLookup;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Symbols as a lane's deployments describe them. So its record gives true prices with no
 * configuration at hand, and a row has the name and multiplier of its own time.
 *
 * @param others knows the plain symbols, of which there may be too many to keep
 * @param logged by symbol, and then by the position from which each held
 * @param plain the symbols that some deployment has had as they were configured, priced as shares
 */
record LoggedSymbols(
    SymbolLookup others,
    Int2ObjectHashMap<NavigableMap<Long, Instrument>> logged,
    BitSet plain,
    long position)
    implements SymbolLookup {

  LoggedSymbols(SymbolLookup others) {
    this(others, new Int2ObjectHashMap<>(), new BitSet(), Long.MAX_VALUE);
  }

  void add(long at, Deployment deployment) {
    if (deployment.instruments().plain()
        && !deployment.instruments().isEmpty()
        && Arrays.stream(deployment.symbols()).noneMatch(logged::containsKey)) {
      Arrays.stream(deployment.symbols()).forEach(plain::set);
    } else {
      deployment
          .instrumentsBySymbol()
          .forEach(
              (symbol, one) -> {
                if (one.plain() && !hadOtherTerms(symbol, at)) {
                  plain.set(symbol);
                } else {
                  add(at, symbol, one);
                }
              });
    }
  }

  /** Terms that were only configured have no revision, so plain ones can take their place. */
  private boolean hadOtherTerms(int symbol, long before) {
    NavigableMap<Long, Instrument> all = logged.get(symbol);
    return all != null
        && all.firstKey() < before
        && all.firstEntry().getValue().lineage().equals(Lineage.NONE);
  }

  /** Takes all that one deployment says, for any position. */
  void addAll(Deployment deployment) {
    deployment
        .instrumentsBySymbol()
        .forEach(
            (symbol, one) -> {
              if (!one.equals(Instrument.numbered(symbol))) {
                add(0, symbol, one);
              }
            });
  }

  private void add(long at, int symbol, Instrument instrument) {

    NavigableMap<Long, Instrument> all = logged.computeIfAbsent(symbol, any -> new TreeMap<>());
    Map.Entry<Long, Instrument> before = all.floorEntry(at);
    if (before == null || !before.getValue().unlessOlder(instrument).equals(before.getValue())) {
      all.put(at, instrument);
    }
  }

  @Override
  public SymbolLookup at(long other) {
    return new LoggedSymbols(others, logged, plain, other);
  }

  @Override
  public String apply(int number) {
    NavigableMap<Long, Instrument> all = logged.get(number);
    if (all == null) {
      return plain.get(number) ? others.firstName(number) : others.apply(number);
    }
    Instrument then = nearest(all);
    List<String> former = then.lineage().formerNames();
    return position < all.firstKey() && !former.isEmpty() ? former.get(0) : then.name();
  }

  @Override
  public Pricing pricing(int number) {
    NavigableMap<Long, Instrument> all = logged.get(number);
    if (plain.get(number) && (all == null || position < all.firstKey())) {
      return Pricing.USUAL;
    }

    return all == null ? others.pricing(number) : nearest(all).pricing();
  }

  @Override
  public String venue(int number) {
    return others.venue(number);
  }

  private Instrument nearest(NavigableMap<Long, Instrument> all) {
    return Objects.requireNonNullElse(all.floorEntry(position), all.firstEntry()).getValue();
  }
}
