package dev.twinlane.feed.mold;

import java.nio.ByteBuffer;

/**
 * Packets in the order of their first messages' numbers, one for each number. They lie in a ring,
 * since nearly all join near its end, or near its start if they are repairs.
 */
final class WaitingPackets {
  private static final int FIRST_CAPACITY = 64;
  private static final int OVERHEAD_BYTES = 48;
  private static final byte[] NONE = {};

  private long[] numbers = new long[FIRST_CAPACITY];
  private byte[][] packets = new byte[FIRST_CAPACITY][];
  private int head;
  private int size;
  private long bytes;
  private long messages;

  int size() {
    return size;
  }

  /** Returns about how much memory they take. */
  long bytes() {
    return bytes;
  }

  /** Returns how many messages they have, with those that overlap counted twice. */
  long messages() {
    return messages;
  }

  long number(int index) {
    return numbers[slot(index)];
  }

  /** Returns the number that follows a packet's last message. */
  long end(int index) {
    return number(index) + messagesIn(packets[slot(index)]);
  }

  /** Returns whether a packet of that number waits, with at least so many bytes. */
  boolean has(long number, int length) {
    int index = firstFrom(number);
    return index < size && number(index) == number && packets[slot(index)].length >= length;
  }

  /** Adds a packet, in place of any other of its number. */
  void put(long number, byte[] packet) {
    remove(number);
    if (size == numbers.length) {
      grow();
    }
    int index = firstFrom(number);
    if (index < size / 2) {
      head = slot(-1);
      for (int to = 0; to < index; to++) {
        move(to + 1, to);
      }
    } else {
      for (int to = size; to > index; to--) {
        move(to - 1, to);
      }
    }
    numbers[slot(index)] = number;
    packets[slot(index)] = packet;
    count(packet, 1);
  }

  void remove(long number) {
    int index = firstFrom(number);
    if (index < size && number(index) == number) {
      count(packets[slot(index)], -1);
      for (int to = index; to < size; to++) {
        move(to + 1, to);
      }
      packets[slot(size)] = NONE;
    }
  }

  byte[] removeFirst() {
    byte[] first = packets[head];
    packets[head] = NONE;
    head = slot(1);
    count(first, -1);
    return first;
  }

  void clear() {
    while (size > 0) {
      removeFirst();
    }
  }

  private int firstFrom(long number) {
    int low = size > 0 && number(size - 1) < number ? size : 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (number(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void count(byte[] packet, int sign) {
    size += sign;
    bytes += (long) sign * (packet.length + OVERHEAD_BYTES);
    messages += (long) sign * messagesIn(packet);
  }

  private static int messagesIn(byte[] packet) {
    return MoldPacket.messages(ByteBuffer.wrap(packet));
  }

  private void move(int from, int to) {
    numbers[slot(to)] = numbers[slot(from)];
    packets[slot(to)] = packets[slot(from)];
  }

  private void grow() {
    long[] moreNumbers = new long[2 * size];
    byte[][] morePackets = new byte[2 * size][];
    for (int index = 0; index < size; index++) {
      moreNumbers[index] = number(index);
      morePackets[index] = packets[slot(index)];
    }
    numbers = moreNumbers;
    packets = morePackets;
    head = 0;
  }

  private int slot(int index) {
    return (head + index) & (numbers.length - 1);
  }
}
