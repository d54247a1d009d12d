package dev.twinlane.market;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Builds an ITCH 5.0 file, field by field as the specification lists them. */
final class ItchWriter {
  private final ByteArrayOutputStream file = new ByteArrayOutputStream();
  private final ByteBuffer message = ByteBuffer.allocate(300);
  long timeNs = 1000;

  ItchWriter add(long id, char side, int shares, String symbol, int price) {
    start('A').putLong(id).put((byte) side).putInt(shares).put(pad(symbol)).putInt(price);
    return end();
  }

  ItchWriter addAttributed(long id, char side, int shares, String symbol, int price) {
    start('F').putLong(id).put((byte) side).putInt(shares).put(pad(symbol)).putInt(price).putInt(0);
    return end();
  }

  ItchWriter execute(long id, int shares) {
    start('E').putLong(id).putInt(shares).putLong(1);
    return end();
  }

  ItchWriter executeAt(long id, int shares, char printable, int price) {
    start('C').putLong(id).putInt(shares).putLong(1).put((byte) printable).putInt(price);
    return end();
  }

  ItchWriter cancel(long id, int shares) {
    start('X').putLong(id).putInt(shares);
    return end();
  }

  ItchWriter delete(long id) {
    start('D').putLong(id);
    return end();
  }

  ItchWriter replace(long id, long newId, int shares, int price) {
    start('U').putLong(id).putLong(newId).putInt(shares).putInt(price);
    return end();
  }

  ItchWriter hiddenTrade(int shares, String symbol, int price) {
    start('P').putLong(0).put((byte) 'B').putInt(shares).put(pad(symbol)).putInt(price).putLong(1);
    return end();
  }

  ItchWriter cross(long shares, String symbol, int price) {
    start('Q').putLong(shares).put(pad(symbol)).putInt(price).putLong(1).put((byte) 'O');
    return end();
  }

  ItchWriter tradingAction(String symbol, char state) {
    start('H').put(pad(symbol)).put((byte) state).put((byte) ' ').putInt(0x54312020);
    return end();
  }

  ItchWriter operationalHalt(String symbol, char market, char action) {
    start('h').put(pad(symbol)).put((byte) market).put((byte) action);
    return end();
  }

  ItchWriter other(char type, int length) {
    start(type).put(new byte[length - message.position()]);
    return end();
  }

  byte[] bytes() {
    return file.toByteArray();
  }

  private ByteBuffer start(char type) {
    message.clear().put((byte) type).putShort((short) 13).putShort((short) 7);
    return message.putShort((short) (timeNs >>> 32)).putInt((int) timeNs);
  }

  private ItchWriter end() {
    file.write(message.position() >> 8);
    file.write(message.position());
    file.write(message.array(), 0, message.position());
    return this;
  }

  private static byte[] pad(String symbol) {
    return String.format("%-8s", symbol).getBytes(StandardCharsets.US_ASCII);
  }
}
