package dev.twinlane.fixvenue;

import dev.twinlane.wire.OrderIds;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A client that costs next to nothing, to warm a venue up or to load it. Of each eight requests,
 * two place a low bid, two replace one, two cancel one, and two trade at the market.
 */
final class StandIn implements Closeable {
  private static final int PATTERN = 8;

  private final Link link;
  private final String login;
  private final String target;
  private final List<String> symbols;

  /** How many requests lie between an order and its replace, and between that and its cancel. */
  private final int life;

  private final Outbound out = new Outbound();
  private final Inbound in = new Inbound();
  private int nextNumber = 1;
  private int requests;

  /** Logs on. In the steady state about {@code resting} of its orders rest. */
  StandIn(int port, String login, String target, List<String> symbols, int resting)
      throws IOException {
    link =
        new Link(SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
    this.login = login;
    this.target = target;
    this.symbols = symbols;
    life = resting / 4 * PATTERN + 1;
    send(out.begin(Type.LOGON).add(Tag.ENCRYPT_METHOD, 0).add(Tag.HEART_BT_INT, 30));
  }

  int requests() {
    return requests;
  }

  /** Queues the next request, whose number is its place among this client's, from 0. */
  void request() {
    int number = requests++;
    int place = number % (PATTERN / 2);
    boolean changes = (place == 1 || place == 2) && number >= place * life;
    int first = changes ? number - place * life : number;
    out.begin(!changes ? Type.NEW_ORDER : place == 1 ? Type.REPLACE : Type.CANCEL);
    out.add(Tag.CL_ORD_ID, id(number)).add(Tag.SYMBOL, symbols.get(first / 4 % symbols.size()));
    out.add(Tag.SIDE, Replies.BUY)
        .addTimestamp(Tag.TRANSACT_TIME, Wire.nowNs())
        .add(Tag.ORDER_QTY, 10);
    if (changes) {
      out.add(Tag.ORIG_CL_ORD_ID, id(number - life));
    }
    if (out.type == Type.NEW_ORDER && place != 0) {
      out.add(Tag.ORD_TYPE, '1');
    } else if (out.type != Type.CANCEL) {
      out.add(Tag.ORD_TYPE, '2').add(Tag.PRICE, place == 0 ? "0.01" : "0.02");
    }
    send(out);
  }

  /** Writes and reads once, and tells the number of each request that has been answered. */
  void poll(IntConsumer onAnswer) throws IOException {
    link.write();
    link.read();
    while (link.next(in)) {
      char type = in.letterOr(Tag.EXEC_TYPE, Type.OTHER);
      if (in.type() == Type.CANCEL_REJECT
          || type == '0'
          || type == '8'
          || in.has(Tag.ORIG_CL_ORD_ID)) {
        onAnswer.accept((int) OrderIds.position(OrderIds.parse(in.text(Tag.CL_ORD_ID)).id()));
      }
    }
  }

  @Override
  public void close() {
    link.close();
  }

  private static String id(int request) {
    return OrderIds.text(1, 0, 0, OrderIds.of(request, 0));
  }

  private void send(Outbound message) {
    link.queue(message, login, target, nextNumber++, Wire.nowNs(), 0);
  }
}
