package dev.twinlane.feed.book;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/**
 * Writes ITCH 5.0 messages for tests and the lab, each behind its length, field by field as the
 * specification lists them.
 */
public final class ItchWriter {
  /** Takes a message of so many bytes, of which the first two are its own length. */
  public interface Store {
    void add(byte[] from, int offset, int length);
  }

  private final ExpandableArrayBuffer file = new ExpandableArrayBuffer();
  private final byte[] padded = new byte[ItchDecoder.SYMBOL_BYTES];
  private final ByteBuffer message = ByteBuffer.allocate(300);
  private int length;
  public long timeNs = 1000;
  public int locate = 13;

  public ItchWriter add(long id, char side, int shares, String symbol, int price) {
    start('A').putLong(id).put((byte) side).putInt(shares).put(pad(symbol)).putInt(price);
    return end();
  }

  public ItchWriter addAttributed(long id, char side, int shares, String symbol, int price) {
    start('F').putLong(id).put((byte) side).putInt(shares).put(pad(symbol)).putInt(price).putInt(0);
    return end();
  }

  public ItchWriter execute(long id, int shares) {
    start('E').putLong(id).putInt(shares).putLong(1);
    return end();
  }

  public ItchWriter executeAt(long id, int shares, char printable, int price) {
    start('C').putLong(id).putInt(shares).putLong(1).put((byte) printable).putInt(price);
    return end();
  }

  public ItchWriter cancel(long id, int shares) {
    start('X').putLong(id).putInt(shares);
    return end();
  }

  public ItchWriter delete(long id) {
    start('D').putLong(id);
    return end();
  }

  public ItchWriter replace(long id, long newId, int shares, int price) {
    start('U').putLong(id).putLong(newId).putInt(shares).putInt(price);
    return end();
  }

  public ItchWriter hiddenTrade(int shares, String symbol, int price) {
    start('P').putLong(0).put((byte) 'B').putInt(shares).put(pad(symbol)).putInt(price).putLong(1);
    return end();
  }

  public ItchWriter cross(long shares, String symbol, int price) {
    start('Q').putLong(shares).put(pad(symbol)).putInt(price).putLong(1).put((byte) 'O');
    return end();
  }

  public ItchWriter tradingAction(String symbol, char state) {
    start('H').put(pad(symbol)).put((byte) state).put((byte) ' ').putInt(0x54312020);
    return end();
  }

  public ItchWriter operationalHalt(String symbol, char market, char action) {
    start('h').put(pad(symbol)).put((byte) market).put((byte) action);
    return end();
  }

  public ItchWriter other(char type, int length) {
    start(type).put(new byte[length - message.position()]);
    return end();
  }

  public byte[] bytes() {
    return Arrays.copyOf(file.byteArray(), length);
  }

  /** Moves the messages written so far into a store. */
  public void drainTo(Store store) {
    ByteBuffer all = ByteBuffer.wrap(file.byteArray(), 0, length);
    length = 0;
    for (int at = 0; at < all.limit(); at += Short.BYTES + all.getChar(at)) {
      store.add(all.array(), at, Short.BYTES + all.getChar(at));
    }
  }

  private ByteBuffer start(char type) {
    message.clear().put((byte) type).putShort((short) locate).putShort((short) 7);
    return message.putShort((short) (timeNs >>> 32)).putInt((int) timeNs);
  }

  private ItchWriter end() {
    file.putShort(length, (short) message.position(), ByteOrder.BIG_ENDIAN);
    file.putBytes(length + Short.BYTES, message.array(), 0, message.position());
    length += Short.BYTES + message.position();
    return this;
  }

  private byte[] pad(String symbol) {
    Arrays.fill(padded, (byte) ' ');
    for (int i = 0; i < symbol.length(); i++) {
      padded[i] = (byte) symbol.charAt(i);
    }
    return padded;
  }
}
