package dev.twinlane.bench.aeron;

import dev.twinlane.lab.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.CompositeAgent;

/** The links between the members, with a thread for each way that the log can take. */
final class LinkRelay {
  private enum Way {
    NORTH_TO_SOUTH,
    SOUTH_TO_NORTH,
    TO_WITNESS,
    FROM_WITNESS;

    static Way of(Place from, Place to) {
      if (to == Place.WITNESS) {
        return TO_WITNESS;
      }
      return from == Place.WITNESS
          ? FROM_WITNESS
          : from == Place.NORTH ? NORTH_TO_SOUTH : SOUTH_TO_NORTH;
    }
  }

  private final List<SingleWriterRecorder> recorders = new ArrayList<>();

  /** Starts the threads, which last as long as the process. */
  LinkRelay(Layout layout, Scenario.Links links) throws IOException {
    for (Way way : Way.values()) {
      SingleWriterRecorder recorder = new SingleWriterRecorder(2);
      recorders.add(recorder);
      List<Agent> lines = new ArrayList<>();
      for (Place from : Place.values()) {
        for (Place to : Place.values()) {
          if (from != to && Way.of(from, to) == way) {
            lines.add(line(from, to, layout, links, recorder::recordValue));
          }
        }
      }
      Runnable runner = new AgentRunner(Tuning.idle(), Child::die, null, new CompositeAgent(lines));
      new Thread(runner, "relay-" + way).start();
    }
  }

  /** Returns how late the datagrams since the last call were, in nanoseconds. */
  Histogram takeLateness() {
    Histogram all = new Histogram(2);
    recorders.forEach(recorder -> all.add(recorder.getIntervalHistogram()));
    return all;
  }

  private static DelayLine line(
      Place from, Place to, Layout layout, Scenario.Links links, LongConsumer lateness)
      throws IOException {
    DelayLine line = new DelayLine(from.roundTripNs(to, links) / 2, links.jitterNs() / 2, lateness);
    for (Layout.Endpoint endpoint : Layout.Endpoint.values()) {
      line.connect(layout.address(from, to, endpoint), layout.address(to, to, endpoint));
    }
    return line;
  }
}
