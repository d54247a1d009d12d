package dev.twinlane.evidence.report;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.evidence.Emitters;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.FaultEvent;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.markup.Outline;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Scale;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The time of a run across a plot, cut into buckets, with the faults on it. */
final class TimeAxis {
  /** The height that the faults' labels need above a plot. */
  static final int LABELS_PX = 18;

  static final int LEFT = 116;

  private static final int RIGHT = Plot.WIDTH - 24;
  private static final int MAX_BUCKETS = 500;
  private static final long SHORTEST_NS = 1_000_000;
  private static final int LEAST_LABEL_PX = 24;

  final Scale x;
  final long bucketNs;
  private final List<Fault> faults;

  /** Reaches from the open to the close, or to the last fault or move if that is later. */
  TimeAxis(Conditions run, List<Emitters.Change> moves) {
    faults = run.faults().stream().sorted(Comparator.comparingLong(Fault::startNs)).toList();
    long endNs =
        LongStream.concat(
                FaultEvent.of(faults).stream().mapToLong(FaultEvent::timeNs),
                moves.stream().mapToLong(Emitters.Change::timeNs))
            .reduce(Math.max(SHORTEST_NS, run.durationNs()), Math::max);
    bucketNs = (long) Scale.roundUp((double) endNs / MAX_BUCKETS);
    x = Scale.linear((double) endNs, LEFT, RIGHT);
  }

  List<Span> buckets() {
    return IntStream.range(0, (int) Math.ceil(x.high() / (double) bucketNs))
        .mapToObj(i -> new Span(i * bucketNs, (i + 1) * bucketNs))
        .toList();
  }

  double px(long timeNs) {
    return x.px((double) timeNs);
  }

  /** Draws the grid and the faults between two heights. */
  void draw(Plot plot, double top, double bottom) {
    plot.xAxis(x, x.ticks(), ns -> ns == 0 ? "open" : Words.round(ns), top, bottom);
    Outline bands = new Outline();
    for (Span span : Span.union(faults.stream().map(Fault::inForce).toList())) {
      bands.box(px(span.fromNs()), top, px(span.toNs()), bottom);
    }
    plot.draw("red wash", bands);
    TreeMap<Double, List<Fault>> starts = new TreeMap<>();
    Outline marks = new Outline();
    for (Fault fault : faults) {
      double at = px(fault.startNs());
      marks.lift().to(at, top - LABELS_PX).to(at, bottom);
      boolean crowded = !starts.isEmpty() && at - starts.lastKey() < LEAST_LABEL_PX;
      starts.computeIfAbsent(crowded ? starts.lastKey() : at, k -> new ArrayList<>()).add(fault);
    }
    plot.draw("line thin red", marks);
    starts.forEach(
        (at, together) -> {
          Double next = starts.higherKey(at);
          double from = px(together.get(together.size() - 1).startNs()) + 4;
          String label = String.join(", ", together.stream().map(Fault::label).toList());
          plot.text(
              "red",
              from,
              top - 10,
              Plot.fit(label, (next == null ? Plot.WIDTH - 8 : next) - from));
        });
  }
}
