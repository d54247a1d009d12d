package dev.twinlane.feed;

import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Environment;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalTime;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Has the way from packets to ticks compiled at a start: a feed may come at its full rate. */
public final class FeedWarmup {
  private static final String SESSION = "WARM-UP   ";
  private static final List<String> SYMBOLS =
      IntStream.range(0, 32).mapToObj(i -> "S" + i).toList();
  private static final int PACKETS = 8_000;
  private static final int MESSAGES_A_PACKET = 20;
  private static final int PACKET_BYTES = 1400;
  private static final long STEP_NS = 50_000;
  private static final int KEPT = 1024;
  private static final int LIVE_ORDERS = 2048;
  private static final int LEVELS = 24;

  private final ItchWriter writer = new ItchWriter();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] live = new long[LIVE_ORDERS];

  private FeedWarmup() {}

  /** Returns how many ticks it has made and thrown away. It dials nobody. */
  public static long run(Environment environment, FeedSettings real) {
    FeedSettings settings =
        new FeedSettings(
            real.timeZone(), SYMBOLS, SYMBOLS.subList(0, 1), real.north(), real.south());
    Tape tape = new Tape(KEPT, settings.symbols().size());
    MoldReceiver receiver =
        new MoldReceiver(
            KEPT, new TickNumberer(environment, settings, tape, new VenueDays(environment, "")));
    receiver.moveTo(SESSION, 1);
    FeedWarmup flow = new FeedWarmup();
    Instant now = Instant.EPOCH.plusNanos(environment.wallClockNs());
    // Messages from the future would give no ticks.
    flow.writer.timeNs =
        Math.max(
            0,
            LocalTime.ofInstant(now, real.timeZone()).toNanoOfDay()
                - STEP_NS * PACKETS * MESSAGES_A_PACKET);
    RecentMessages sent = new RecentMessages(KEPT);
    ByteBuffer packet = ByteBuffer.allocate(PACKET_BYTES);
    long ticks = 0;
    long nextTick = 0;
    for (int round = 0; round < PACKETS; round++) {
      long first = sent.next();
      for (int i = 0; i < MESSAGES_A_PACKET; i++) {
        flow.write(first + i);
      }
      flow.writer.drainTo(sent::add);
      sent.copy(
          MoldPacket.start(packet, SESSION, first, MESSAGES_A_PACKET), first, MESSAGES_A_PACKET);
      receiver.take(new UnsafeBuffer(packet), 0, packet.position());
      receiver.endRound();
      nextTick = tape.find(nextTick, 0).number();
      int count = tape.encode(nextTick, nextTick, Long.MAX_VALUE);
      nextTick += count;
      ticks += count;
    }
    return ticks;
  }

  private void write(long message) {
    // The compiler favours what is common here, so most orders end before they reach a table.
    long newId = message << 4;
    int slot = random.nextInt(LIVE_ORDERS);
    int price = 1 + random.nextInt(LEVELS);
    writer.locate = slot / 2 % SYMBOLS.size();
    String symbol = SYMBOLS.get(writer.locate);
    writer.timeNs += STEP_NS;
    if (live[slot] == 0) {
      writer.add(newId, slot % 2 == 0 ? 'B' : 'S', PACKETS * MESSAGES_A_PACKET, symbol, price);
      live[slot] = newId;
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> writer.execute(live[slot], 1);
      case 1 -> writer.hiddenTrade(1, symbol, price);
      case 2 -> {
        writer.replace(live[slot], newId, PACKETS * MESSAGES_A_PACKET, price);
        live[slot] = newId;
      }
      default -> {
        writer.delete(live[slot]);
        live[slot] = 0;
      }
    }
  }
}
