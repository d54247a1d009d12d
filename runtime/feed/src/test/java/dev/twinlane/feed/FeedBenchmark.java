package dev.twinlane.feed;

import dev.twinlane.fakes.World;
import dev.twinlane.feed.mold.MoldPacket;
import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.feed.mold.RecentMessages;
import dev.twinlane.io.Environment;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Times one thread from packets of both lines to encoded runs of ticks, without the sockets. */
public final class FeedBenchmark {
  private static final String SESSION = "BENCHMARK ";
  private static final int MESSAGES = 20_000_000;

  private FeedBenchmark() {}

  /** Takes the number of symbols, and the most orders that may rest. */
  public static void main(String[] args) {
    List<String> symbols =
        IntStream.range(0, Integer.parseInt(args[0])).mapToObj(i -> "S" + i).toList();
    List<DirectBuffer> packets =
        packets(new OrderFlow(System.nanoTime(), symbols, Integer.parseInt(args[1])));
    FeedSettings settings =
        new FeedSettings(ZoneOffset.UTC, symbols, List.of(), Rig.ACCESS, Rig.ACCESS);
    World world = new World(1);
    world.start(
        "north.log/0",
        environment -> {
          for (int round = 0; round < 3; round++) {
            time(environment, settings, packets);
          }
          return nowNs -> Long.MAX_VALUE;
        });
    world.runFor(World.SECOND_NS);
  }

  private static List<DirectBuffer> packets(OrderFlow flow) {
    List<DirectBuffer> packets = new ArrayList<>();
    RecentMessages messages = new RecentMessages(128);
    for (long first = 1; first <= MESSAGES; first += 32) {
      flow.writer.timeNs += 6400;
      for (int i = 0; i < 32; i++) {
        flow.writeOne();
      }
      flow.writer.drainTo(messages::add);
      ByteBuffer packet = MoldPacket.start(ByteBuffer.allocate(1400), SESSION, first, 32);
      messages.copy(packet, first, 32);
      packets.add(new UnsafeBuffer(Arrays.copyOf(packet.array(), packet.position())));
    }
    return packets;
  }

  private static void time(
      Environment environment, FeedSettings settings, List<DirectBuffer> packets) {
    Tape tape = new Tape(2 * FeedHandler.KEPT_MESSAGES, settings.symbols().size());
    MoldReceiver receiver =
        new MoldReceiver(
            FeedHandler.KEPT_MESSAGES,
            new TickNumberer(environment, settings, tape, new VenueDays(environment, "exchange")));
    receiver.moveTo(SESSION, 1);
    long next = 0;
    long ticks = 0;
    long startNs = System.nanoTime();
    for (DirectBuffer packet : packets) {
      receiver.take(packet, 0, packet.capacity());
      receiver.take(packet, 0, packet.capacity());
      receiver.endRound();
      next = tape.find(next, 0).number();
      int sent = tape.encode(next, next, Long.MAX_VALUE);
      next += sent;
      ticks += sent;
    }
    System.out.printf(
        "%.2f million messages/s, %d ticks%n",
        MESSAGES * 1e3 / (double) (System.nanoTime() - startNs), ticks);
  }
}
