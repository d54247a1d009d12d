package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Order;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns an order into one array of about 200 bytes, and back. Summaries hold these records from
 * cluster version 5. A field that lies beyond a record's end reads as zero. One thread may use it.
 */
final class OrderRecords {
  /** By strategy and ID. */
  static final Comparator<byte[]> AS_LISTED =
      Comparator.comparingInt(OrderBytes::strategy).thenComparingLong(OrderBytes::id);

  private static final Agenda.Task[] TASKS = Agenda.Task.values();
  private static final int MOST_BYTES_OF_A_NUMBER = 10;

  private final Map<String, Login> logins;
  private final UnsafeBuffer view = new UnsafeBuffer(new byte[0]);
  private byte[] scratch = new byte[512];
  private byte[] bytes = scratch;
  private int at;
  private boolean storing;

  OrderRecords(Map<String, Login> logins) {
    this.logins = logins;
  }

  byte[] store(LiveOrder order) {
    storing = true;
    bytes = scratch;
    at = 0;
    putIntent(order.root);
    putText(order.login.name());
    putText(order.strategy);
    putNumber(order.ids.size());
    for (int i = 0; i < order.ids.size(); i++) {
      putText(order.ids.get(i));
    }
    putNumber(order.requests.size());
    for (int i = 0; i < order.requests.size(); i++) {
      LiveOrder.Request request = order.requests.get(i);
      putNumber(request.number());
      putText(request.id());
      putIntent(request.intent());
      putNumber(request.epoch());
      putNumber(request.sentNs());
    }
    putNumber(order.dueNs.size());
    order.dueNs.forEach(
        (task, timeNs) -> {
          putNumber(task.ordinal());
          putNumber(timeNs);
        });
    order.exchange(this);
    return Arrays.copyOf(bytes, at);
  }

  LiveOrder load(byte[] record) {
    storing = false;
    bytes = record;
    at = 0;
    Order root = takeIntent();
    Login login = Objects.requireNonNull(logins.get(takeText()));
    String strategy = takeText();
    long ids = takeNumber();
    LiveOrder order = new LiveOrder(root, takeText(), strategy, login);
    while (order.ids.size() < ids) {
      order.ids.add(takeText());
    }
    for (long left = takeNumber(); left > 0; left--) {
      order.requests.add(
          new LiveOrder.Request(
              takeNumber(), takeText(), takeIntent(), takeNumber(), takeNumber()));
    }
    for (long left = takeNumber(); left > 0; left--) {
      order.setDue(TASKS[(int) takeNumber()], takeNumber());
    }
    order.exchange(this);
    MalformedException.check(at == record.length, "an order has fields that this release lacks");
    return order;
  }

  /** Stores a field and returns it, or returns what is stored for it. */
  long number(long value) {
    if (!storing) {
      return takeNumber();
    }
    putNumber(value);
    return value;
  }

  boolean flag(boolean value) {
    return number(value ? 1 : 0) != 0;
  }

  <T extends Enum<T>> T choice(T value, T[] all) {
    return all[(int) number(value.ordinal())];
  }

  String text(String value) {
    if (!storing) {
      return takeText();
    }
    putText(value);
    return value;
  }

  List<String> texts(List<String> values) {
    long count = number(values.size());
    List<String> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      all.add(text(storing ? values.get(i) : ""));
    }
    return List.copyOf(all);
  }

  /**
   * Returns whether the fields of a later version follow. They are stored only if one is in use, so
   * that the former release reads all that is written before that version.
   */
  boolean goesOn(boolean inUse) {
    return storing ? inUse : at < bytes.length;
  }

  private void makeRoom(int count) {
    if (at + count > bytes.length) {
      scratch = Arrays.copyOf(scratch, 2 * (at + count));
      bytes = scratch;
    }
  }

  private void putNumber(long value) {
    makeRoom(MOST_BYTES_OF_A_NUMBER);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at++] = (byte) rest;
  }

  private long takeNumber() {
    long value = 0;
    for (int shift = 0; at < bytes.length; shift += 7) {
      byte next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        break;
      }
    }
    return value;
  }

  private void putText(String text) {
    if (text.isEmpty()) {
      putNumber(0);
      return;
    }
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    putNumber(encoded.length);
    makeRoom(encoded.length);
    System.arraycopy(encoded, 0, bytes, at, encoded.length);
    at += encoded.length;
  }

  private String takeText() {
    int length = (int) takeNumber();
    at += length;
    return length == 0 ? "" : new String(bytes, at - length, length, StandardCharsets.UTF_8);
  }

  private void putIntent(Order intent) {
    makeRoom(Order.BYTES);
    view.wrap(bytes);
    intent.write(view, at);
    at += Order.BYTES;
  }

  private Order takeIntent() {
    Order intent = new Order();
    view.wrap(bytes);
    intent.read(view, at);
    at += Order.BYTES;
    return intent;
  }
}
