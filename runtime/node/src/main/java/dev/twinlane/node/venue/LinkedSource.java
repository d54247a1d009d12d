package dev.twinlane.node.venue;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.timing.Lag;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A client of the feed or the report stream, of the simulated exchange or the gateway. */
public final class LinkedSource implements Source, LinkHandler {
  private static final int HEARTBEAT_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Heartbeat.class);
  private static final int LIVES_TAG = StreamMessage.CODEC.tagOf(StreamMessage.EarlierLives.class);
  private static final int PING_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Ping.class);

  private static final int QUOTES_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Quotes.class);
  private static final int NAME_TAG = StreamMessage.CODEC.tagOf(StreamMessage.FeedName.class);
  private static final int SELECTED_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Selected.class);

  /** A shorter silence counts as a delay. */
  private static final long SILENT_NS = 500_000_000L;

  private final Dialer dialer;
  private final Settings settings;
  private final @Nullable RunUnpacker unpacker;
  private final Lag echoes = new Lag();
  private StreamMessage.@Nullable Source identity;
  private Source.@Nullable Consumer consumer;
  private Source.@Nullable QuoteTaker quoteTaker;
  private StreamMessage.@Nullable Heartbeat last;
  private int day = 1;
  private StreamMessage.Life life = StreamMessage.Life.UNKNOWN;
  private List<StreamMessage.Life> earlierLives = List.of();
  private boolean hasOneCopy;
  private long until;
  private long pingAtNs;
  private @Nullable Symbols selected;

  /**
   * How many choices of symbols the source has yet to confirm. Until then, items are of an earlier
   * one.
   */
  private int unconfirmed;

  private final boolean toGateway;
  private long acknowledgeAtNs;
  private boolean toldGone;

  /** The name of the feed that it reads, or empty. */
  private final String feed;

  /** Whether the handler at the link's end serves another feed, under settings that differ. */
  private boolean hearsAStranger;

  public LinkedSource(Environment environment, String endpoint, String service, Settings settings) {
    this(environment, endpoint, service, settings, "");
  }

  LinkedSource(
      Environment environment, String endpoint, String service, Settings settings, String feed) {
    this.feed = feed;
    this.dialer = new Dialer(environment, endpoint, service, this);
    this.settings = settings;
    unpacker = service.equals(StreamMessage.FEED) ? new RunUnpacker() : null;
    toGateway = !endpoint.equals(Names.EXCHANGE);
  }

  @Override
  public StreamMessage.@Nullable Source identity(long nowNs) {
    return nowNs - dialer.heardNs() <= Math.max(SILENT_NS, settings.readyLagNs()) ? identity : null;
  }

  @Override
  public long unheardNs(long nowNs) {
    return last == null ? 0 : Math.max(0, nowNs - dialer.heardNs());
  }

  @Override
  public StreamMessage.Life life() {
    return life;
  }

  @Override
  public StreamMessage.Life successorOf(StreamMessage.Life earlier) {
    return earlierLives.stream()
        .filter(one -> one.startedNs() > earlier.startedNs())
        .findFirst()
        .orElse(life);
  }

  @Override
  public StreamMessage.@Nullable Heartbeat heartbeat() {
    return last;
  }

  @Override
  public int day() {
    return day;
  }

  @Override
  public boolean hasOneCopy() {
    return hasOneCopy;
  }

  @Override
  public long delayNs(long nowNs) {
    return echoes.ns(nowNs);
  }

  @Override
  public void start(long from, Source.Consumer consumer) {
    this.consumer = consumer;
    until = from;
    subscribe(from);
  }

  @Override
  public void allow(long until) {
    this.until = until;
    StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Credit(until));
  }

  @Override
  public void stop() {
    consumer = null;
    until = 0;
    subscribe(0);
  }

  @Override
  public void askQuotes(long afterNs, Source.QuoteTaker taker) {
    quoteTaker = taker;
    StreamMessage.CODEC.send(dialer.link(), new StreamMessage.AskQuotes(afterNs));
  }

  /** Like {@link #poll}, for an owner that does not ask for {@link #delayNs}. */
  long pollWithoutPing(long nowNs) {
    return dialer.poll(nowNs);
  }

  /** The simulated exchange keeps its reports by their age, and needs no word. */
  @Override
  public void onLogged(int lane, long next, boolean otherSiteGone, Predicate<Site> inMaintenance) {
    // A gateway that waits for a full witness is silent, and only this news can free it.
    boolean isNews = otherSiteGone != toldGone && dialer.link() != null;
    if (toGateway && (isNews || dialer.heardNs() >= acknowledgeAtNs)) {
      toldGone = otherSiteGone;
      acknowledgeAtNs = dialer.heardNs() + settings.readyLagNs();
      StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Logged(lane, next, otherSiteGone));
      List<Site> sites = Stream.of(Site.values()).filter(inMaintenance).toList();
      StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Maintenance(lane, sites));
    }
  }

  /** No item that was made under an earlier choice is delivered. */
  @Override
  public void select(Symbols symbols) {
    selected = symbols;
    resume();
  }

  private void resume() {
    if (selected != null) {
      unconfirmed++;
      StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Select(selected.toBytes()));
    }
    if (consumer != null) {
      subscribe(consumer.next());
    }
  }

  private void subscribe(long from) {
    StreamMessage.CODEC.send(
        dialer.link(), new StreamMessage.Subscribe(from, Math.max(from, until)));
  }

  @Override
  public long poll(long nowNs) {
    // Heartbeats wake the agent more often than this is due, so it needs no deadline of its own.
    if (nowNs >= pingAtNs) {
      pingAtNs = nowNs + settings.failureTimeoutNs() / 8;
      echoes.ask(nowNs, nowNs);
      StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Ping(nowNs));
    }
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    hearsAStranger = false;
    pingAtNs = 0;
    toldGone = false;
    earlierLives = List.of();
    echoes.withdrawAbove(0);
    unconfirmed = 0;
    resume();
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (hearsAStranger) {
      return;
    } else if (Codec.tag(buffer, offset) == NAME_TAG) {
      var told = (StreamMessage.FeedName) StreamMessage.CODEC.decode(buffer, offset, length);
      hearsAStranger = !feed.isEmpty() && !told.name().equals(feed);
    } else if (Codec.tag(buffer, offset) == HEARTBEAT_TAG) {
      var heartbeat = (StreamMessage.Heartbeat) StreamMessage.CODEC.decode(buffer, offset, length);
      last = heartbeat;
      identity = heartbeat.source();
      life = heartbeat.life();
      hasOneCopy = heartbeat.oneCopy();
      day = Sequences.day(heartbeat.next());
      if (consumer != null) {
        consumer.onHeartbeat(heartbeat.source(), heartbeat.timeNs(), heartbeat.next());
      }
    } else if (Codec.tag(buffer, offset) == PING_TAG) {
      var echo = (StreamMessage.Ping) StreamMessage.CODEC.decode(buffer, offset, length);
      echoes.answer(echo.sentNs(), dialer.heardNs());
    } else if (Codec.tag(buffer, offset) == LIVES_TAG) {
      var told = (StreamMessage.EarlierLives) StreamMessage.CODEC.decode(buffer, offset, length);
      earlierLives = told.lives();
    } else if (Codec.tag(buffer, offset) == QUOTES_TAG && quoteTaker != null) {
      quoteTaker.onQuotes(
          (StreamMessage.Quotes) StreamMessage.CODEC.decode(buffer, offset, length));
    } else if (Codec.tag(buffer, offset) == SELECTED_TAG) {
      MalformedException.check(unconfirmed-- > 0, "the feed confirmed symbols unasked");
    } else if (consumer != null && unconfirmed == 0) {
      MalformedException.check(identity != null, "an item came before the first heartbeat");

      if (unpacker != null && Codec.tag(buffer, offset) == PackedRun.TAG) {
        consumer.onItem(unpacker.run, 0, unpacker.unpack(buffer, offset, length, selected));
      } else {
        consumer.onItem(buffer, offset, length);
      }
    }
  }

  @Override
  public void onClose(Link link) {
    identity = null;
  }
}
