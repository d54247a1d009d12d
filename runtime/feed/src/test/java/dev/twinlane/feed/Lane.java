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
import org.agrona.concurrent.UnsafeBuffer;

/** Reads a handler as a lane's leader does, and keeps what it gets. */
final class Lane implements Agent, LinkHandler {
  record Tick(long timeNs, int symbol, TickKind kind, long price, long size) {}

  record News(int symbol, BookNews kind, long price, long size) {}

  /** A tick, news or the name of an event. */
  record Heard(long timeNs, Object what) {}

  final List<Heard> story = new ArrayList<>();
  final List<News> repeated = new ArrayList<>();
  final TreeMap<Long, News> news = new TreeMap<>();
  final TreeMap<Long, Tick> ticks = new TreeMap<>();
  final Map<Integer, Lineage.Split> splits = new TreeMap<>();
  final List<String> events = new ArrayList<>();
  final List<StreamMessage.Quotes> rejoins = new ArrayList<>();
  final List<String> handlers;
  Dialer dialer;
  long timeNs;
  long latestNs;
  private final Environment environment;
  private long next;
  private int moves;
  private long moveAtNs;
  private boolean echoed;

  /** With several handlers, it reads them in turns. */
  Lane(Environment environment, List<String> handlers) {
    this.handlers = handlers;
    this.environment = environment;
    dialer = new Dialer(environment, handlers.get(0), StreamMessage.FEED, this);
  }

  Map.Entry<Long, Tick> lastBefore(long endNs) {
    return ticks.descendingMap().entrySet().stream()
        .filter(entry -> entry.getValue().timeNs < endNs)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the size of each bid that it has heard of a symbol, restated ones included. */
  List<Long> bidSizes(int symbol) {
    return story.stream()
        .map(Heard::what)
        .filter(
            what -> what instanceof Tick tick && tick.symbol == symbol && tick.kind == TickKind.BID)
        .map(what -> ((Tick) what).size)
        .toList();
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
    Link link = dialer.link();
    if (handlers.size() > 1 && nowNs >= moveAtNs && link != null) {
      moveAtNs = nowNs + environment.random().nextLong(500 * Rig.MS);
      moveTo(handlers.get(++moves % handlers.size()));
    }
    return dialer.poll(nowNs);
  }

  /** Goes on at another handler, as a new leader does. */
  void moveTo(String handler) {
    dialer.link().close();
    dialer = new Dialer(environment, handler, StreamMessage.FEED, this);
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
        long tickNs = Ticks.baseTimeNs(buffer, offset) + Ticks.timeOffsetNs(second);
        if (BookNews.is(first)) {
          news.put(next++, news(first, second));
          story.add(new Heard(tickNs, news(first, second)));
        } else {
          Tick tick =
              new Tick(
                  tickNs,
                  Ticks.symbol(first),
                  Ticks.kind(first),
                  Ticks.price(first),
                  Ticks.size(second));
          ticks.put(next++, tick);
          story.add(new Heard(tickNs, tick));
        }
      }
      return;
    }
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.Heartbeat heartbeat && heartbeat.next() <= next) {
      timeNs = heartbeat.timeNs();
      latestNs = Math.max(latestNs, timeNs);
    } else if (message instanceof StreamMessage.Quotes quotes) {
      rejoins.add(quotes);
    } else if (message instanceof StreamMessage.Ping) {
      echoed = true;
    } else if (message instanceof StreamMessage.Repeated again) {
      DirectBuffer run = new UnsafeBuffer(again.run());
      if (Ticks.covered(run, 0) == 1) {
        assertThat(Ticks.firstSequence(run, 0)).isEqualTo(next++);
        for (int i = 0; i < Ticks.count(run.capacity()); i++) {
          long first = run.getLong(Ticks.at(0, i));
          long size = Ticks.size(run.getLong(Ticks.at(0, i) + Long.BYTES));
          long atNs = Ticks.baseTimeNs(run, 0);
          story.add(
              new Heard(
                  atNs,
                  new Tick(
                      atNs, Ticks.symbol(first), Ticks.kind(first), Ticks.price(first), size)));
        }
        return;
      }
      for (int i = 0; i < Ticks.count(run.capacity()) && Ticks.firstSequence(run, 0) == next; i++) {
        repeated.add(news(run.getLong(Ticks.at(0, i)), run.getLong(Ticks.at(0, i) + Long.BYTES)));
      }
    } else if (message instanceof StreamMessage.Skip skip) {
      next = skip.to();
    } else if (message instanceof StreamMessage.Gap gap) {
      next = gap.to();
      events.add("gap");
      story.add(new Heard(0, "gap"));
    } else if (message instanceof StreamMessage.Session session) {
      assertThat(session.sequence()).isEqualTo(next++);
      events.add(session.open() ? "open" : "close");
      story.add(new Heard(session.timeNs(), events.get(events.size() - 1)));
      splits.putAll(session.splits());
    } else if (message instanceof StreamMessage.DayEnd end) {
      assertThat(end.next()).isEqualTo(next);
      next = Sequences.first(Sequences.day(next) + 1);
      onOpen(link);
    }
  }

  private static News news(long first, long second) {
    return new News(
        Ticks.symbol(first), BookNews.of(first), Ticks.price(first), Ticks.size(second));
  }
}
