package dev.twinlane.gateway.serve;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayClock;
import dev.twinlane.gateway.log.GatewayReplica;
import dev.twinlane.gateway.state.Feed;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Link;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Serves the ticks that this member has lately applied. Older ones are a gap. */
public final class FeedServer extends StreamServer {
  private static final long KEPT_BYTES = 16 << 20;

  private static final int KEPT_GAPS = 4096;

  /** What a run costs in memory besides its bytes. */
  private static final int RUN_OVERHEAD_BYTES = 80;

  private final TreeMap<Long, DirectBuffer> runs = new TreeMap<>();

  private final boolean hasDataLogins;
  private final boolean hasNamedFeeds;

  /** The last day of which it has had a tick. */
  private int tickedDay;

  /** By their numbers, the latest gaps that concern only one of several venues. */
  private final TreeMap<Long, Integer> venueOfGap = new TreeMap<>();

  private final GatewayClock clock;
  private final List<FixSettings> venues;
  private long bytes;

  /** How far the time that it last told lay behind the clock. */
  private long lagNs;

  public FeedServer(
      GatewayReplica replica, Topology topology, GatewayClock clock, List<FixSettings> venues) {
    super(replica, topology.settings());
    this.clock = clock;
    this.venues = venues;
    hasDataLogins = venues.stream().anyMatch(venue -> !venue.dataLogins().isEmpty());
    hasNamedFeeds = !topology.feeds().isEmpty();
  }

  /** Returns whether handlers have the ticks, so that it gives only the days and the time. */
  private boolean givesOnlyDays() {
    return !hasDataLogins || (hasNamedFeeds && replica.state().version() >= NamedFeed.SINCE);
  }

  public void onGap(long sequence, int venue) {
    venueOfGap.put(sequence, venue);
    if (venueOfGap.size() > KEPT_GAPS) {
      venueOfGap.pollFirstEntry();
    }
  }

  public void onTicks(byte[] encoded) {
    DirectBuffer run = new UnsafeBuffer(encoded);
    tickedDay = Sequences.day(Ticks.firstSequence(run, 0));
    runs.put(Ticks.firstSequence(run, 0), run);
    bytes += encoded.length + RUN_OVERHEAD_BYTES;
    while (bytes > KEPT_BYTES) {
      bytes -=
          Objects.requireNonNull(runs.pollFirstEntry()).getValue().capacity() + RUN_OVERHEAD_BYTES;
    }
  }

  @Override
  protected long published() {
    return replica.state().feed().next();
  }

  /**
   * At night only pulses move the log's time, in steps that would make now one site's workers and
   * now the other's look late. No tick is on its way then, so the lag that ticks need is free to
   * even the steps out.
   */
  @Override
  long timeNs(GatewayState state) {
    long logNs = state.timeNs();
    if (state.feed().isOpen()) {
      return givesOnlyDays() ? logNs : state.feed().timeNs(logNs);
    }
    long clockNs = clock.timeNs();
    long evenNs = Math.max(logNs - Feed.TICK_LAG_NS, Math.min(logNs, clockNs - lagNs));
    lagNs = clockNs - evenNs;
    return evenNs;
  }

  @Override
  protected long endOf(int day) {
    return replica.state().feed().day(day).closeSequence() + 1;
  }

  @Override
  protected long send(Link link, long sequence) {
    GatewayState state = replica.state();
    Feed.Day day = state.feed().day(Sequences.day(sequence));
    boolean opens = Sequences.number(sequence) == 0;
    if (opens || sequence == day.closeSequence()) {
      StreamMessage.CODEC.send(
          link,
          opens
              ? new StreamMessage.Session(
                  sequence,
                  day.openNs(),
                  true,
                  state.symbols().splitsBefore(Sequences.day(sequence)))
              : new StreamMessage.Session(sequence, day.closeNs(), false));
      return sequence + 1;
    }
    Map.Entry<Long, DirectBuffer> run = runs.floorEntry(sequence);
    if (run != null && sequence < Ticks.nextSequence(run.getValue(), 0)) {
      sendTicks(link, run.getValue(), Ticks.count(run.getValue().capacity()));
      return Ticks.nextSequence(run.getValue(), 0);
    }
    if (hasNamedFeeds && givesOnlyDays() && Sequences.day(sequence) != tickedDay) {
      // The numbers stand for gaps of the data logins, which their handlers tell.
      long end = Math.min(published(), day.closeSequence());
      StreamMessage.CODEC.send(link, new StreamMessage.Skip(sequence, end));
      return end;
    }
    Integer venue = venueOfGap.get(sequence);
    if (venue != null) {
      StreamMessage.CODEC.send(
          link, new StreamMessage.Gap(sequence, sequence + 1, withBorrowers(venue)));
      return sequence + 1;
    }
    long kept = Objects.requireNonNullElse(runs.ceilingKey(sequence), published());
    long end = Math.min(kept, day.closeSequence());
    StreamMessage.CODEC.send(link, new StreamMessage.Gap(sequence, end));
    return end;
  }

  /** Returns, as bits, a venue and those that take their prices from it. */
  private int withBorrowers(int venue) {
    return venues.stream()
        .filter(other -> venue < venues.size() && other.borrowsPricesOf(venues.get(venue)))
        .mapToInt(other -> 1 << other.number())
        .reduce(1 << venue, (all, one) -> all | one);
  }

  @Override
  protected void onOther(Link link, StreamMessage message) {
    Feed feed = replica.state().feed();
    if (!(message instanceof StreamMessage.AskHours ask)) {
      super.onOther(link, message);
    } else if (ask.day() >= 1 && ask.day() <= feed.today()) {
      Feed.Day day = feed.day(ask.day());
      boolean open = ask.day() == feed.today() && feed.isOpen();
      StreamMessage.CODEC.send(
          link,
          new StreamMessage.Hours(
              ask.day(),
              day.openNs(),
              open ? StreamMessage.Hours.OPEN : day.closeNs(),
              replica.state().symbols().splitsBefore(ask.day())));
    }
  }
}
