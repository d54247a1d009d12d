package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Reads a handler as a lane's leader does, and keeps what it gets. */
final class Lane implements Agent, LinkHandler {
  record Tick(long timeNs, int symbol, TickKind kind, long price, long size) {}

  record News(int symbol, BookNews kind, long price, long size) {}

  final TreeMap<Long, News> news = new TreeMap<>();
  final TreeMap<Long, Tick> ticks = new TreeMap<>();
  final Map<Integer, Lineage.Split> splits = new TreeMap<>();
  final List<String> events = new ArrayList<>();
  final Dialer dialer;
  long timeNs;
  long latestNs;
  private final Environment environment;
  private long next;
  private boolean echoed;

  Lane(Environment environment, String handler) {
    this.environment = environment;
    dialer = new Dialer(environment, handler, StreamMessage.FEED, this);
  }

  Map.Entry<Long, Tick> lastBefore(long endNs) {
    return ticks.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().timeNs < endNs)
        .findFirst()
        .orElseThrow();
  }

  /** Pings, and returns whether an echo has come, and so all that was sent before it. */
  boolean hasEcho() {
    StreamMessage.CODEC.send(dialer.link(), new StreamMessage.Ping(0));
    return echoed;
  }

  long unheardNs() {
    return environment.nowNs() - dialer.heardNs();
  }

  @Override
  public long poll(long nowNs) {
    return dialer.poll(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    StreamMessage.CODEC.send(link, new StreamMessage.Subscribe(next, Long.MAX_VALUE));
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Ticks.TAG) {
      assertThat(Ticks.firstSequence(buffer, offset)).isEqualTo(next);
      for (int i = 0; i < Ticks.count(length); i++) {
        long first = buffer.getLong(Ticks.at(offset, i));
        long second = buffer.getLong(Ticks.at(offset, i) + Long.BYTES);
        if (BookNews.is(first)) {
          news.put(
              next++,
              new News(
                  Ticks.symbol(first), BookNews.of(first), Ticks.price(first), Ticks.size(second)));
          continue;
        }
        ticks.put(
            next++,
            new Tick(
                Ticks.baseTimeNs(buffer, offset) + Ticks.timeOffsetNs(second),
                Ticks.symbol(first),
                Ticks.kind(first),
                Ticks.price(first),
                Ticks.size(second)));
      }
      return;
    }
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.Heartbeat heartbeat && heartbeat.next() <= next) {
      timeNs = heartbeat.timeNs();
      latestNs = Math.max(latestNs, timeNs);
    } else if (message instanceof StreamMessage.Ping) {
      echoed = true;
    } else if (message instanceof StreamMessage.Skip skip) {
      next = skip.to();
    } else if (message instanceof StreamMessage.Gap gap) {
      next = gap.to();
      events.add("gap");
    } else if (message instanceof StreamMessage.Session session) {
      assertThat(session.sequence()).isEqualTo(next++);
      events.add(session.open() ? "open" : "close");
      splits.putAll(session.splits());
    } else if (message instanceof StreamMessage.DayEnd end) {
      assertThat(end.next()).isEqualTo(next);
      next = Sequences.first(Sequences.day(next) + 1);
      onOpen(link);
    }
  }
}
