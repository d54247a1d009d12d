package dev.twinlane.evidence.report;

import dev.twinlane.evidence.Emitters;
import dev.twinlane.evidence.Span;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/**
 * Plots who emitted when: how many strategies each site held the epoch of, and each worker's
 * orders. Nothing is drawn for a single strategy, so any number of them fits.
 */
final class EmitterPlot {
  private static final int TOP = Plot.TOP + TimeAxis.LABELS_PX;
  private static final int HOLDERS_TOP = TOP + 32;
  private static final int HOLDERS_BOTTOM = HOLDERS_TOP + 110;
  private static final int WORKERS_TOP = HOLDERS_BOTTOM + 18;
  private static final int ROW_PX = 16;
  private static final int MAX_ROWS_PER_SITE = 8;
  private static final int LEVELS = 4;

  /** Some workers of one site, and their orders in each bucket. */
  private record Strip(Site site, String label, List<Integer> orders) {}

  private final Emitters emitters;
  private final TimeAxis time;
  private final List<Span> buckets;

  private EmitterPlot(Emitters emitters, TimeAxis time) {
    this.emitters = emitters;
    this.time = time;
    buckets = time.buckets();
  }

  static Plot of(Emitters emitters, TimeAxis time) {
    return new EmitterPlot(emitters, time).draw();
  }

  private Plot draw() {
    List<Strip> strips = strips();
    int bottom = WORKERS_TOP + strips.size() * ROW_PX;
    Plot plot = new Plot("Strategies by the site that may emit, and orders by worker", bottom + 30);
    time.draw(plot, TOP, bottom);
    for (Site site : Site.values()) {
      plot.legend(colour(site), site.label());
    }
    drawMoves(plot);
    drawHolders(plot);
    int most = strips.stream().flatMap(s -> s.orders.stream()).reduce(1, Math::max);
    for (int row = 0; row < strips.size(); row++) {
      drawStrip(plot, strips.get(row), WORKERS_TOP + row * ROW_PX, most);
    }
    return plot;
  }

  private void drawMoves(Plot plot) {
    plot.text("label end", time.x.lowPx() - 8, TOP + 10, "changes");
    Outline marks = new Outline();
    emitters.moves().stream()
        .mapToLong(move -> Math.round(time.px(move.timeNs())))
        .distinct()
        .forEach(x -> marks.box((double) x - 1, TOP + 4, (double) x + 1, TOP + 16));
    plot.draw("mark", marks);
  }

  /** Fills North's share from the top and South's from the bottom. */
  private void drawHolders(Plot plot) {
    long all = emitters.changes.stream().filter(change -> change.from() == null).count();
    Scale y = Scale.linear((double) Math.max(1, all), HOLDERS_BOTTOM, HOLDERS_TOP);
    plot.yAxis(
        y,
        List.of(0.0, y.high()),
        n -> n == 0 ? "0" : Spelling.count((long) n) + " strategies",
        time.x);
    for (Site site : Site.values()) {
      TreeMap<Long, Integer> gainedByPx = new TreeMap<>();
      for (Emitters.Change change : emitters.changes) {
        int gained = (change.to() == site ? 1 : 0) - (change.from() == site ? 1 : 0);
        gainedByPx.merge(Math.round(time.px(change.timeNs())), gained, Integer::sum);
      }
      double edge = site == Site.NORTH ? y.high() : 0;
      Outline area = new Outline().to(time.x.lowPx(), y.px(edge));
      double level = edge;
      for (Map.Entry<Long, Integer> step : gainedByPx.entrySet()) {
        double x = step.getKey().doubleValue();
        area.to(x, y.px(level));
        level += site == Site.NORTH ? -step.getValue() : step.getValue();
        area.to(x, y.px(level));
      }
      area.to(time.x.highPx(), y.px(level)).to(time.x.highPx(), y.px(edge));
      plot.draw(colour(site) + " level3", area);
    }
  }

  private List<Strip> strips() {
    List<Integer> numbers =
        emitters.orderTimesNs.keySet().stream()
            .map(Emitters.Worker::number)
            .distinct()
            .sorted()
            .toList();
    int perStrip = (numbers.size() + MAX_ROWS_PER_SITE - 1) / MAX_ROWS_PER_SITE;
    List<Strip> strips = new ArrayList<>();
    for (Site site : Site.values()) {
      for (int i = 0; i < numbers.size(); i += perStrip) {
        strips.add(strip(site, numbers.subList(i, Math.min(numbers.size(), i + perStrip))));
      }
    }
    return strips;
  }

  private Strip strip(Site site, List<Integer> workers) {
    int[] orders = new int[buckets.size()];
    for (int worker : workers) {
      emitters
          .orderTimesNs
          .getOrDefault(new Emitters.Worker(site, worker), new LongArrayList())
          .longStream()
          .map(timeNs -> Math.floorDiv(timeNs, time.bucketNs))
          .filter(bucket -> 0 <= bucket && bucket < orders.length)
          .forEach(bucket -> orders[(int) bucket]++);
    }
    int first = workers.get(0);
    String label =
        workers.size() == 1
            ? Names.worker(site, first)
            : site.label() + " " + first + " to " + workers.get(workers.size() - 1);
    return new Strip(site, label, IntStream.of(orders).boxed().toList());
  }

  private void drawStrip(Plot plot, Strip strip, int top, int most) {
    plot.text("label end", time.x.lowPx() - 8, top + ROW_PX / 2.0, strip.label);
    int[] levels =
        strip.orders.stream().mapToInt(n -> (int) Math.ceil((double) LEVELS * n / most)).toArray();
    for (int level = 1; level <= LEVELS; level++) {
      Outline runs = new Outline();
      for (int from = 0, to = 1; to <= levels.length; to++) {
        if (to == levels.length || levels[to] != levels[from]) {
          if (levels[from] == level) {
            double left = time.px(buckets.get(from).fromNs());
            runs.box(left, top + 1, time.px(buckets.get(to - 1).toNs()), top + ROW_PX - 1);
          }
          from = to;
        }
      }
      plot.draw(colour(strip.site) + " level" + level, runs);
    }
  }

  private static String colour(Site site) {
    return site == Site.NORTH ? "blue" : "orange";
  }
}
