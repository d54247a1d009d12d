package dev.twinlane.node.venue;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One of the simulated exchange's streams. */
public final class SimulatedSource implements Source, LinkHandler {
  private static final int HEARTBEAT_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Heartbeat.class);
  private static final int PING_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Ping.class);

  private final Dialer dialer;
  private final Settings settings;
  private StreamMessage.@Nullable Source identity;
  private Source.@Nullable Consumer consumer;
  private int day = 1;
  private long until;
  private long pingAtNs;
  private long promptUntilNs = Long.MIN_VALUE;

  public SimulatedSource(Environment environment, String service, Settings settings) {
    this.dialer = new Dialer(environment, Names.EXCHANGE, service, this);
    this.settings = settings;
  }

  @Override
  public StreamMessage.@Nullable Source identity(long nowNs) {
    return nowNs - dialer.heardNs() <= settings.readyLagNs() ? identity : null;
  }

  @Override
  public int day() {
    return day;
  }

  @Override
  public boolean prompt(long nowNs) {
    return nowNs <= promptUntilNs;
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

  private void subscribe(long from) {
    StreamMessage.CODEC.send(
        dialer.link(), new StreamMessage.Subscribe(from, Math.max(from, until)));
  }

  @Override
  public long poll(long nowNs) {
    // Heartbeats wake the agent more often than this is due, so it needs no deadline of its own.
    if (nowNs >= pingAtNs) {
      pingAtNs = nowNs + settings.renewalNs();
      StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Ping(nowNs));
    }
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    pingAtNs = 0;
    if (consumer != null) {
      subscribe(consumer.next());
    }
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == HEARTBEAT_TAG) {
      var heartbeat = (StreamMessage.Heartbeat) StreamMessage.CODEC.decode(buffer, offset, length);
      identity = heartbeat.source();
      day = Sequences.day(heartbeat.next());
      if (consumer != null) {
        consumer.onHeartbeat(heartbeat.source(), heartbeat.timeNs(), heartbeat.next());
      }
    } else if (Codec.tag(buffer, offset) == PING_TAG) {
      var echo = (StreamMessage.Ping) StreamMessage.CODEC.decode(buffer, offset, length);
      promptUntilNs = echo.sentNs() + settings.renewalNs() + 2 * settings.readyLagNs();
    } else if (consumer != null) {
      MalformedException.check(identity != null, "an item came before the first heartbeat");
      consumer.onItem(buffer, offset, length);
    }
  }

  @Override
  public void onClose(Link link) {
    identity = null;
  }
}
