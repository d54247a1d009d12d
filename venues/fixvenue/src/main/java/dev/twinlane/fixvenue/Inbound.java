package dev.twinlane.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The fields of a message that has come, read in place. It is reused for the next message. */
final class Inbound {
  static final byte END_OF_FIELD = 1;

  private static final int MOST_DIGITS = 9;

  /** A message lacks a field, or the field's value cannot be read. */
  static final class BadField extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int tag;
    final boolean missing;

    BadField(int tag, boolean missing) {
      super("tag " + tag + (missing ? " is missing" : " has a malformed value"));
      this.tag = tag;
      this.missing = missing;
    }
  }

  private byte[] bytes = {};
  private int[] tags = new int[64];
  private int[] starts = new int[64];
  private int[] ends = new int[64];
  private int fields;
  private int from;
  private int to;

  /** Takes a whole message, and returns whether it consists of fields. */
  boolean wrap(byte[] text, int start, int end) {
    bytes = text;
    from = start;
    to = end;
    fields = 0;
    if (text[end - 1] != END_OF_FIELD) {
      return false;
    }
    for (int at = start; at < end; at++) {
      int tag = 0;
      int first = at;
      while (text[at] >= '0' && text[at] <= '9') {
        tag = 10 * tag + text[at++] - '0';
      }
      if (text[at] != '=' || at == first || at - first > MOST_DIGITS) {
        return false;
      }
      int value = ++at;
      while (text[at] != END_OF_FIELD) {
        at++;
      }
      add(tag, value, at);
    }
    return true;
  }

  /** Returns a message that stays as it is when this one is reused. */
  Inbound copy() {
    Inbound copy = new Inbound();
    copy.wrap(Arrays.copyOfRange(bytes, from, to), 0, to - from);
    return copy;
  }

  char type() {
    int field = require(Tag.MSG_TYPE);
    return ends[field] - starts[field] == 1 ? (char) bytes[starts[field]] : Type.OTHER;
  }

  boolean has(int tag) {
    return find(tag) >= 0;
  }

  boolean is(int tag, String value) {
    int field = find(tag);
    boolean same = field >= 0 && ends[field] - starts[field] == value.length();
    for (int i = 0; same && i < value.length(); i++) {
      same = bytes[starts[field] + i] == value.charAt(i);
    }
    return same;
  }

  String text(int tag) {
    return textOf(require(tag));
  }

  String textOr(int tag, String absent) {
    int field = find(tag);
    return field < 0 ? absent : textOf(field);
  }

  /** Returns a field's value in each entry of a group. */
  List<String> texts(int tag) {
    return IntStream.range(0, fields).filter(i -> tags[i] == tag).mapToObj(this::textOf).toList();
  }

  char letter(int tag) {
    int field = require(tag);
    if (ends[field] - starts[field] > 1) {
      throw new BadField(tag, false);
    }
    return (char) bytes[starts[field]];
  }

  char letterOr(int tag, char absent) {
    return has(tag) ? letter(tag) : absent;
  }

  int count(int tag) {
    int field = require(tag);
    int count = 0;
    for (int at = starts[field]; at < ends[field]; at++) {
      int digit = bytes[at] - '0';
      if (digit < 0 || digit > 9 || count > (Integer.MAX_VALUE - digit) / 10) {
        throw new BadField(tag, false);
      }
      count = 10 * count + digit;
    }
    return count;
  }

  BigDecimal decimal(int tag) {
    String text = text(tag);
    // FIX has no exponents, and a large one would take for ever to round.
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      throw new BadField(tag, false);
    }
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException malformed) {
      throw new BadField(tag, false);
    }
  }

  private void add(int tag, int start, int end) {
    if (fields == tags.length) {
      tags = Arrays.copyOf(tags, 2 * fields);
      starts = Arrays.copyOf(starts, 2 * fields);
      ends = Arrays.copyOf(ends, 2 * fields);
    }
    tags[fields] = tag;
    starts[fields] = start;
    ends[fields++] = end;
  }

  private int find(int tag) {
    for (int field = 0; field < fields; field++) {
      if (tags[field] == tag) {
        return field;
      }
    }
    return -1;
  }

  private int require(int tag) {
    int field = find(tag);
    if (field < 0 || starts[field] == ends[field]) {
      throw new BadField(tag, field < 0);
    }
    return field;
  }

  private String textOf(int field) {
    return new String(bytes, starts[field], ends[field] - starts[field], ISO_8859_1);
  }
}
