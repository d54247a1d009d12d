package dev.twinlane.feed.own;

import dev.twinlane.feed.TickRecorder;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Topology;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Agrees with the other site's handler which of the two serves the lanes. No answer of a strategy
 * rests on that, since each has its own numbering. But each change costs a gap, so the holder keeps
 * its turn for as long as it is as fit as the other.
 */
final class Turns implements LinkHandler {
  private static final String SERVICE = "feed-turns";
  private static final Codec<Standing> CODEC = Codec.of(Standing.class);
  private static final long TELL_EVERY_NS = 10_000_000;

  /** Longer than a collection, and short enough for the lanes not to give the feed up. */
  private static final long SILENT_NS = FeedSilence.AFTER_NS / 2;

  /** At a start, the link may take a while. */
  private static final long FIRST_WAIT_NS = 1_000_000_000;

  /** A holder may mend a broken connection within this. */
  private static final long UNFIT_NS = 100_000_000;

  /** The later constants are better. */
  enum Fitness {
    /** Its site's gateway does not tell the time, so its site is likely cut off. */
    CUT_OFF,
    NO_SOURCE,
    FIT
  }

  /**
   * What each tells the other.
   *
   * @param turn how often the turn had changed when it last took it
   * @param lastTradeNs the time of the last trade that it has read
   * @param lastChangeNs that of the last change of a quote
   * @param feed its feed's name. A twin of an earlier release is told neither this nor the change
   */
  record Standing(
      boolean holds,
      long turn,
      Fitness fitness,
      long lastTradeNs,
      @Since(9) long lastChangeNs,
      @Since(9) String feed) {}

  private final Environment environment;
  private final Dialer dialer;
  private final String name;
  private final boolean atHome;
  private final long closedPatienceNs;
  private @Nullable Standing twin;
  private @Nullable Link twinsLink;
  private boolean twinKnowsNames;
  private long patienceNs = FIRST_WAIT_NS;

  /** How long the twin has been silent while this thread has run. */
  private long silentNs;

  private long polledNs;
  private long tellAtNs;
  private long fitAtNs;
  private long turn;
  private boolean holds;

  /** The feeds are at home at the two sites in turns. */
  Turns(Environment environment, Topology topology, Site site, int feed) {
    this.environment = environment;
    name = topology.feed(feed).name();
    atHome = site.ordinal() != topology.handlerOf(feed) % 2;
    closedPatienceNs = Math.min(SILENT_NS, topology.settings().failureTimeoutNs());
    dialer =
        new Dialer(
            environment,
            topology.feedEndpoint(site.other(), feed),
            SERVICE,
            (link, buffer, offset, length) -> {
              throw new MalformedException("a handler answers nothing on this link");
            });
    environment.network().listen(SERVICE, Names::isLogNode, this);
  }

  boolean holds() {
    return holds;
  }

  /** Returns the twin's last word, or null if it is silent. */
  @Nullable Standing twin() {
    return silentNs < patienceNs ? twin : null;
  }

  long poll(Fitness own, TickRecorder recorder, long nowNs) {
    silentNs += Math.min(nowNs - polledNs, 2 * TELL_EVERY_NS);
    polledNs = nowNs;
    boolean held = holds;
    holds = own != Fitness.CUT_OFF && (held ? keeps(own, nowNs) : takes(own));
    if (holds && !held) {
      turn = Math.max(turn, twin == null ? 0 : twin.turn) + 1;
      fitAtNs = nowNs;
      environment.note("this site's handler now serves the feed");
    }
    if (nowNs >= tellAtNs || holds != held) {
      tellAtNs = nowNs + TELL_EVERY_NS;
      long changeNs = twinKnowsNames ? recorder.lastChangeNs() : 0;
      CODEC.send(
          dialer.link(),
          new Standing(
              holds, turn, own, recorder.lastTradeNs(), changeNs, twinKnowsNames ? name : ""));
    }
    return Math.min(tellAtNs, dialer.poll(nowNs));
  }

  private boolean keeps(Fitness own, long nowNs) {
    Standing other = twin();
    fitAtNs = other == null || own.compareTo(other.fitness) >= 0 ? nowNs : fitAtNs;
    if (other != null && other.holds) {
      return turn == other.turn ? atHome : turn > other.turn;
    }
    return nowNs - fitAtNs < UNFIT_NS;
  }

  private boolean takes(Fitness own) {
    Standing other = twin();
    if (other == null) {
      return silentNs >= patienceNs;
    }
    return !other.holds && (own == other.fitness ? atHome : own.compareTo(other.fitness) > 0);
  }

  @Override
  public void onOpen(Link link) {
    if (twinsLink != null) {
      twinsLink.close();
    }
    twinsLink = link;
    twinKnowsNames = link.dialersVersion() >= NamedFeed.TOLD_SINCE;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    Standing told = CODEC.decode(buffer, offset, length);
    if (!told.feed.isEmpty() && !told.feed.equals(name)) {
      // The other site has other settings, under which the endpoint is another feed's.
      return;
    }
    twin = told;
    silentNs = 0;
    patienceNs = SILENT_NS;
  }

  /** A process that has ended closes its links, and need not be waited for. */
  @Override
  public void onClose(Link link) {
    twinsLink = null;
    twinKnowsNames = false;
    patienceNs = Math.min(patienceNs, closedPatienceNs);
  }
}
