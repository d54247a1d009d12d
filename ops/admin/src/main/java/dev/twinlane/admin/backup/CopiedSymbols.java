package dev.twinlane.admin.backup;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.GroupSpec;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.RiskGroup;
import dev.twinlane.wire.SymbolTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Which of a new cluster's symbols each of a backup's is. A configured symbol keeps its number. One
 * that a command listed is known by its venue and ticker, since an operator may have listed it, or
 * another under its number, before the restore.
 */
public final class CopiedSymbols {
  private final SymbolNames configured;
  private final SymbolNames saved;
  private final SymbolTable present;
  private final Map<Integer, Integer> numbers = new HashMap<>();

  /**
   * Takes what commands had changed in the backup, and what they have in the new cluster. Throws
   * {@link BadInputException} if a symbol cannot be the same in both.
   */
  public CopiedSymbols(SymbolNames configured, SymbolTable relisted, SymbolTable present) {
    this.configured = configured;
    this.present = present;
    saved = configured.with(relisted);
    Map<Integer, Instrument> all = new TreeMap<>(relisted.instruments());
    all.forEach(
        (number, one) -> {
          configured
              .instrument(number)
              .ifPresent(now -> requireSame("the backup", number, one, now));
          if (configured.instrument(number).isPresent() || isListedAs(number, number, one)) {
            numbers.put(number, number);
          }
        });
    all.forEach(
        (number, one) ->
            namesakes(number, one)
                .filter(other -> !numbers.containsValue(other))
                .findFirst()
                .ifPresent(other -> numbers.putIfAbsent(number, other)));
    SymbolTable taken = present.plus(relisted);
    for (Map.Entry<Integer, Instrument> one : all.entrySet()) {
      int number = one.getKey();
      if (!numbers.containsKey(number) && present.instruments().containsKey(number)) {
        numbers.put(number, configured.with(taken).freeNumber(configured.venue(number)));
        taken = taken.plus(number(number), one.getValue());
      }
      Optional.ofNullable(present.instruments().get(number(number)))
          .or(() -> configured.instrument(number(number)))
          .ifPresent(now -> now.checkFollows(one.getValue()));
    }
  }

  /** Returns the symbols as the backup numbers them. */
  public SymbolNames names() {
    return saved;
  }

  /** Returns the new cluster's number for one of the backup's. */
  public int number(int inBackup) {
    return numbers.getOrDefault(inBackup, inBackup);
  }

  /**
   * Returns what the new cluster has yet to be told, by its own numbers. Terms that it was given
   * already stay.
   *
   * @param night the trading day after which a split may still be repeated or corrected
   */
  public Map<Integer, Instrument> changes(long night) {
    Map<Integer, Instrument> changes = new TreeMap<>();
    saved
        .table()
        .instruments()
        .forEach(
            (number, one) -> {
              Lineage.Split split =
                  one.lineage().split().day() >= night ? one.lineage().split() : Lineage.Split.NONE;
              Instrument now = present.instruments().get(number(number));
              Instrument base = now == null ? one : now;
              if (now == null
                  || (now.lineage().split().equals(Lineage.Split.NONE)
                      && !split.equals(Lineage.Split.NONE))) {
                changes.put(number(number), base.with(base.lineage().with(split)));
              }
            });
    return changes;
  }

  /** Throws {@link BadInputException} unless the new market has each symbol of a strategy. */
  public void check(Deployment deployment) {
    deployment
        .instrumentsBySymbol()
        .forEach(
            (number, one) ->
                requireSame(
                    deployment.name(),
                    number,
                    one,
                    saved.instrument(number).orElse(Instrument.numbered(number))));
  }

  /**
   * States a group for the new cluster. The trail of a cluster before version 4 does not name a
   * listed symbol that no strategy had. The new cluster lacks that symbol, and {@code notes} hears
   * so.
   */
  public GroupSpec spec(RiskGroup group, Consumer<String> notes) {
    List<Integer> unknown =
        Stream.concat(group.restricted().stream(), group.maxPosition().keySet().stream())
            .filter(number -> saved.market().isPresent() && saved.instrument(number).isEmpty())
            .distinct()
            .toList();
    if (!unknown.isEmpty()) {
      notes.accept(
          "GROUP %s LIMITED %d SYMBOLS THAT THE COPY DOES NOT NAME. They are not listed here; apply your fleet file when you list them."
              .formatted(group.name(), unknown.size()));
    }
    Map<String, Long> positions = new TreeMap<>();
    group
        .maxPosition()
        .forEach(
            (symbol, most) -> {
              if (!unknown.contains(symbol)) {
                positions.put("#" + number(symbol), most);
              }
            });
    Map<String, Long> stated = new TreeMap<>();
    group.conversions().forEach((symbol, was) -> stated.put("#" + number(symbol), was.stated()));
    return GroupSpec.of(group, saved)
        .withSymbols(
            positions,
            stated,
            group.restricted().stream()
                .filter(symbol -> !unknown.contains(symbol))
                .map(symbol -> "#" + number(symbol))
                .toList());
  }

  /** Returns where the new cluster has a ticker, by a command or by its configuration. */
  private Stream<Integer> namesakes(int inBackup, Instrument one) {
    String venue = configured.venue(inBackup);
    String name = venue.isEmpty() ? one.name() : FixSettings.qualified(venue, ticker(venue, one));
    return Stream.concat(
        present.instruments().keySet().stream().filter(here -> isListedAs(here, inBackup, one)),
        configured.current(name).stream()
            .boxed()
            .filter(here -> !present.instruments().containsKey(here)));
  }

  private boolean isListedAs(int here, int inBackup, Instrument one) {
    Instrument now = present.instruments().get(here);
    String venue = configured.venue(inBackup);
    return now != null
        && configured.venue(here).equals(venue)
        && (ticker(venue, now).equals(ticker(venue, one))
            || (here == inBackup && wasCalled(venue, now, one)));
  }

  private void requireSame(String who, int number, Instrument one, Instrument now) {
    String venue = configured.venue(number);
    if (!ticker(venue, one).equals(ticker(venue, now))
        && !wasCalled(venue, one, now)
        && !wasCalled(venue, now, one)) {
      throw new BadInputException(
          "%s traded symbol %d as %s, but the new market has %s there"
              .formatted(who, number, one.name(), now.name()));
    }
    now.checkFollows(one);
  }

  private static boolean wasCalled(String venue, Instrument one, Instrument like) {
    return one.lineage().formerNames().stream()
        .anyMatch(name -> FixSettings.plain(venue, name).equals(ticker(venue, like)));
  }

  private static String ticker(String venue, Instrument one) {
    return FixSettings.plain(venue, one.name());
  }
}
