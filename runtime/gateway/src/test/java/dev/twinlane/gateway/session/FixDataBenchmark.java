package dev.twinlane.gateway.session;

import com.sun.management.ThreadMXBean;
import dev.twinlane.api.TickKind;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Times one thread from the bytes of FIX market data to ticks, without the socket. */
public final class FixDataBenchmark implements DataSession.Owner {
  private static final int SYMBOLS = 8000;
  private static final int TICKS = 3_000_000;
  private static final int READ_BYTES = 16 << 10;
  private static final long TIME_NS = 1_800_000_000_123_456_000L;

  private long ticks;

  private FixDataBenchmark() {}

  /** Takes the number of entries in a message. */
  public static void main(String[] args) {
    List<Instrument> symbols =
        IntStream.range(0, SYMBOLS).mapToObj(i -> Instrument.named("S" + i)).toList();
    FixSettings venue =
        new FixSettings(
            "venue", "venue", 1, false, "VENUE", List.of("A"), List.of("DATA"), 1, symbols);
    UnsafeBuffer bytes = new UnsafeBuffer(messages(Integer.parseInt(args[0])));
    for (int round = 0; round < 5; round++) {
      new FixDataBenchmark().time(venue, bytes);
    }
  }

  private static byte[] messages(int entries) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    SplittableRandom random = new SplittableRandom();
    long number = 1;
    all.writeBytes(frame(new FixWriter('A'), number++));
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
      all.writeBytes(
          frame(
              new FixWriter('W').add(262, "MD" + symbol).add(55, "S" + symbol).add(268, 0),
              number++));
    }
    for (int tick = 0; tick < TICKS; tick += entries) {
      FixWriter message = new FixWriter('X');
      for (int i = 0; i < entries; i++) {
        int symbol = (int) Math.pow(SYMBOLS, random.nextDouble()) - 1;
        if (i == 0) {
          message.add(262, "MD" + symbol).add(268, entries);
        }
        int type = random.nextInt(5) / 2;
        message.add(279, type == 2 ? 0 : 1).add(269, type).add(55, "S" + symbol);
        message.add(270, (type == 0 ? "99." : "100.") + random.nextInt(10, 100));
        message.add(271, random.nextInt(1, 1000)).add(273, "08:00:00.123456");
      }
      all.writeBytes(frame(message, number++));
    }
    return all.toByteArray();
  }

  private static byte[] frame(FixWriter message, long number) {
    return message.frame(FixVersion.FIX_4_4, "VENUE", "DATA", number, TIME_NS);
  }

  private void time(FixSettings venue, UnsafeBuffer bytes) {
    Borrowers none = new Borrowers(new Tickers(venue, () -> SymbolTable.EMPTY), List.of());
    DataSession session = new DataSession(this, venue, none, new Lateness(), System.out::println);
    FixReader reader = DataSession.newReader(venue);
    FixReader.Listener listener =
        message -> {
          session.onMessage(new Fields(message), 1);
          return true;
        };
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNs = threads.getCurrentThreadCpuTime();
    for (int at = 0; at < bytes.capacity(); at += READ_BYTES) {
      reader.read(bytes, at, Math.min(READ_BYTES, bytes.capacity() - at), listener);
    }
    System.out.printf(
        "%d ticks, each %d ns and %d bytes of garbage%n",
        ticks,
        (threads.getCurrentThreadCpuTime() - startNs) / ticks,
        (threads.getCurrentThreadAllocatedBytes() - startBytes) / ticks);
  }

  @Override
  public void onTick(long timeNs, TickKind kind, int symbol, long price, long size) {
    ticks++;
  }

  @Override
  public long timeNs() {
    return TIME_NS;
  }

  @Override
  public long believe(long venueNs) {
    return venueNs;
  }

  @Override
  public void send(FixWriter message, long number) {}

  @Override
  public void onLoggedOn() {}

  @Override
  public void onHeard(long sentNs) {}

  @Override
  public void onTicksMissed() {}

  @Override
  public void onCaughtUp() {}

  @Override
  public void onEnded(boolean refused, String problem) {
    throw new IllegalStateException(problem);
  }
}
