package dev.twinlane.fakes;

import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Datagrams between fake nodes. All sockets at one place get what is sent there, as in a multicast
 * group, so port 0 is a port like any other. A cut loses datagrams, and so does a full socket.
 */
public final class FakeDatagrams {
  private static final long DELAY_NS = 100 * World.MICROSECOND_NS;
  private static final int SOCKET_DATAGRAMS = 256;

  private final World world;
  private final List<Socket> sockets = new ArrayList<>();
  private double lossRatio;
  private double repeatRatio;
  private long jitterNs;

  FakeDatagrams(World world) {
    this.world = world;
  }

  /** Has each receiver lose and repeat datagrams by chance. Jitter reorders them. */
  public void disturb(double newLossRatio, double newRepeatRatio, long newJitterNs) {
    lossRatio = newLossRatio;
    repeatRatio = newRepeatRatio;
    jitterNs = newJitterNs;
  }

  Datagrams open(Life life, Datagrams.Place at, Datagrams.Handler handler) {
    sockets.removeIf(socket -> !socket.life.alive());
    Socket socket = new Socket(life, at, handler);
    sockets.add(socket);
    return socket;
  }

  private final class Socket implements Datagrams {
    private final Life life;
    private final Place at;
    private final Handler handler;
    private int queued;

    Socket(Life life, Place at, Handler handler) {
      this.life = life;
      this.at = at;
      this.handler = handler;
    }

    @Override
    public void send(Place to, DirectBuffer buffer, int offset, int length) {
      byte[] bytes = new byte[length];
      buffer.getBytes(offset, bytes);
      for (Socket other : sockets) {
        if (other.at.equals(to)
            && life.alive()
            && !world.network().isCut(Names.nodeOf(life.name()), Names.nodeOf(other.life.name()))
            && world.random().nextDouble() >= lossRatio) {
          for (int copies = world.random().nextDouble() < repeatRatio ? 2 : 1;
              copies > 0;
              copies--) {
            world.after(
                DELAY_NS + world.random().nextLong(jitterNs + 1), () -> other.arrive(bytes));
          }
        }
      }
    }

    private void arrive(byte[] bytes) {
      if (life.alive() && queued < SOCKET_DATAGRAMS) {
        queued++;
        life.deliver(
            () -> {
              queued--;
              handler.onDatagram(new UnsafeBuffer(bytes), 0, bytes.length);
            });
      }
    }
  }
}
