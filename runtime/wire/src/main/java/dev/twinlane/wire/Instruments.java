package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A list of {@link Instrument}, packed small, since every change of a strategy logs it again.
 *
 * @param names one on each line
 * @param runs the sizes, for runs of neighbours that share them
 */
public record Instruments(String names, List<Run> runs) {
  public static final Instruments NONE = new Instruments("", List.of());

  /** What {@code count} instruments in a row share. The usual pricing and lineage are left out. */
  public record Run(
      int count,
      long tickSize,
      long lotSize,
      @Since(5) Optional<Pricing> pricing,
      @Since(5) Optional<Lineage> lineage) {
    static Run of(int count, Instrument like) {
      return new Run(
          count,
          like.tickSize(),
          like.lotSize(),
          Optional.of(like.pricing()).filter(own -> !own.equals(Pricing.USUAL)),
          Optional.of(like.lineage()).filter(own -> !own.equals(Lineage.NONE)));
    }

    private Instrument named(String name) {
      return new Instrument(
          name, tickSize, lotSize, pricing.orElse(Pricing.USUAL), lineage.orElse(Lineage.NONE));
    }
  }

  /** Every node decodes a change on its lane's thread, so this makes no object for each symbol. */
  public Instruments {
    long named = 0;
    for (int from = 0; from < names.length(); named++) {
      int end = names.indexOf('\n', from);
      int to = end < 0 ? names.length() : end;
      Instrument.checkName(names, from, to);
      from = to + 1;
    }
    runs.forEach(run -> Instrument.checkSizes("a symbol", run.tickSize, run.lotSize));
    if (runs.stream().anyMatch(run -> run.count < 1)
        || runs.stream().mapToLong(Run::count).sum() != named) {
      throw new BadInputException("each symbol needs a name, a tick size and a lot size");
    }
  }

  public int size() {
    return runs.stream().mapToInt(Run::count).sum();
  }

  public static Instruments of(List<Instrument> all) {
    List<Run> runs = new ArrayList<>();
    for (Instrument next : all) {
      Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
      if (last != null && last.equals(Run.of(last.count, next))) {
        runs.set(runs.size() - 1, Run.of(last.count + 1, next));
      } else {
        runs.add(Run.of(1, next));
      }
    }
    return new Instruments(
        all.stream().map(Instrument::name).collect(Collectors.joining("\n")), runs);
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Returns whether all are {@linkplain Instrument#plain plain}. */
  public boolean plain() {
    return runs.stream().allMatch(run -> run.pricing.isEmpty() && run.lineage.isEmpty());
  }

  public List<Instrument> unpack() {
    Iterator<String> name = names.lines().iterator();
    List<Instrument> all = new ArrayList<>();
    for (Run run : runs) {
      for (int i = 0; i < run.count; i++) {
        all.add(run.named(name.next()));
      }
    }
    return all;
  }
}
