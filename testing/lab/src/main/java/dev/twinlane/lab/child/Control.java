package dev.twinlane.lab.child;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import dev.twinlane.lab.shaper.Hop;
import dev.twinlane.lab.shaper.ShaperPlan;
import dev.twinlane.lab.shaper.Trouble;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What the lab writes to a child's standard input. A child answers with {@link #event}s, and ends
 * when its input does.
 */
public sealed interface Control {
  Codec<Control> CODEC = Codec.of(Control.class);

  /** Marks an event among the lines of a child's output. */
  String EVENT = "@lab ";

  /** A node's event: a thread is held between its lease check and its send. */
  String AT_SEND = "at-send";

  /** A node's event: the first order has been lost since {@link LoseOrders}. */
  String ORDER_LOST = "order-lost";

  /** A node's event: a write has failed for lack of space. */
  String DISK_FULL = "disk-full";

  /**
   * All that is wrong inside a node from now on.
   *
   * @param slowPercent how long its strategies take, where 100 is normal
   * @param trapSend whether to hold any thread that is about to send an order
   */
  @Tag(1)
  record Ailments(
      long slowPercent,
      long clockOffsetMs,
      boolean diskFull,
      boolean diskStalled,
      long addedToSyncNs,
      boolean trapSend)
      implements Control {
    public static final Ailments NONE = new Ailments(100, 0, false, false, 0, false);
  }

  /**
   * No further order of an odd-numbered strategy reaches the exchange from this life. The others
   * and the pings do, so some are lost and some are just received however late the node is killed.
   */
  @Tag(6)
  record LoseOrders() implements Control {}

  /** Starts the shaper. Each message to the shaper is answered by one event. */
  @Tag(2)
  record Start(ShaperPlan plan) implements Control {}

  /** Replaces the trouble on each of {@code hops} with the one at the same index. */
  @Tag(3)
  record Troubles(List<Hop> hops, List<Trouble> troubles) implements Control {}

  /** Asks for the shaper's lateness since it was last asked: p50, p99 and max. */
  @Tag(4)
  record TakeLateness() implements Control {}

  /** Asks what each hop has carried since it was last asked: sender, receiver, bytes, and so on. */
  @Tag(5)
  record TakeTraffic() implements Control {}

  default void writeTo(OutputStream input) throws IOException {
    byte[] bytes = CODEC.toBytes(this);
    DataOutputStream out = new DataOutputStream(input);
    out.writeInt(bytes.length);
    out.write(bytes);
    out.flush();
  }

  /** Waits for the next message to this process, and halts it if the lab is gone. */
  static Control next() {
    try {
      DataInputStream in = new DataInputStream(System.in);
      byte[] bytes = new byte[in.readInt()];
      in.readFully(bytes);
      return CODEC.fromBytes(bytes);
    } catch (IOException labGone) {
      Runtime.getRuntime().halt(1);
      throw new UncheckedIOException(labGone);
    }
  }

  /** Tells the lab something. */
  static void event(String text) {
    System.out.println(EVENT + text);
  }
}
