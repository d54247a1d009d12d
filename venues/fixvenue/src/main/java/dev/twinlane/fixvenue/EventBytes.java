package dev.twinlane.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.fixvenue.VenueEvent.Kind;
import dev.twinlane.fixvenue.VenueEvent.OrderState;
import dev.twinlane.fixvenue.VenueEvent.Request;
import dev.twinlane.fixvenue.VenueEvent.Trade;
import dev.twinlane.wire.Order;
import java.nio.ByteBuffer;

/** A happening as the journal holds it. Numbers take 7 bits a byte, since most are small. */
final class EventBytes {
  /** More than the numbers and the lengths of texts can take. */
  private static final int FIXED_BYTES = 400;

  private static final Kind[] KINDS = Kind.values();
  private static final Reason[] REASONS = Reason.values();
  private static final Order.Kind[] REQUESTS = Order.Kind.values();
  private static final Side[] SIDES = Side.values();

  private EventBytes() {}

  static int mostBytes(VenueEvent event) {
    int bytes = FIXED_BYTES + event.login().length() + event.site().length();
    Request request = event.request();
    if (request != null) {
      bytes += request.clientId().length() + request.formerId().length();
      bytes += request.account().length() + request.symbol().length();
    }
    OrderState order = event.order();
    if (order != null) {
      bytes += order.firstId().length() + order.clientId().length();
      bytes += order.account().length() + order.symbol().length();
    }
    return bytes;
  }

  static void write(VenueEvent event, ByteBuffer out) {
    put(out, event.number());
    out.putLong(event.timeNs());
    put(out, event.kind().ordinal());
    put(out, event.login());
    put(out, event.site());
    Request request = event.request();
    put(out, request == null ? 0 : 1);
    if (request != null) {
      write(request, out);
    }
    OrderState order = event.order();
    put(out, order == null ? 0 : 1);
    if (order != null) {
      write(order, out);
    }
    put(out, event.trade().quantity());
    put(out, event.trade().price());
    put(out, event.trade().bustedNumber());
    put(out, event.trade().bustedQuantity());
    put(out, event.reason().ordinal());
    put(out, event.ticksSent());
  }

  static VenueEvent read(ByteBuffer in) {
    return new VenueEvent(
        number(in),
        in.getLong(),
        KINDS[(int) number(in)],
        text(in),
        text(in),
        number(in) == 0 ? null : request(in),
        number(in) == 0 ? null : order(in),
        new Trade(number(in), number(in), number(in), number(in)),
        REASONS[(int) number(in)],
        number(in));
  }

  private static void write(Request request, ByteBuffer out) {
    put(out, request.kind().ordinal());
    put(out, request.messageNumber());
    put(out, request.clientId());
    put(out, request.formerId());
    put(out, request.account());
    put(out, request.symbol());
    put(out, request.side().ordinal());
    put(out, request.quantity());
    put(out, request.price());
  }

  private static Request request(ByteBuffer in) {
    return new Request(
        REQUESTS[(int) number(in)],
        (int) number(in),
        text(in),
        text(in),
        text(in),
        text(in),
        SIDES[(int) number(in)],
        number(in),
        number(in));
  }

  private static void write(OrderState order, ByteBuffer out) {
    put(out, order.id());
    put(out, order.firstId());
    put(out, order.clientId());
    put(out, order.account());
    put(out, order.symbol());
    put(out, order.side().ordinal());
    put(out, order.price());
    put(out, order.quantity());
    put(out, order.leaves());
    put(out, order.filled());
    put(out, Double.doubleToRawLongBits(order.filledValue()));
  }

  private static OrderState order(ByteBuffer in) {
    return new OrderState(
        number(in),
        text(in),
        text(in),
        text(in),
        text(in),
        SIDES[(int) number(in)],
        number(in),
        number(in),
        number(in),
        number(in),
        Double.longBitsToDouble(number(in)));
  }

  private static void put(ByteBuffer out, long number) {
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long number(ByteBuffer in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  private static void put(ByteBuffer out, String text) {
    put(out, text.length());
    if (!text.isEmpty()) {
      out.put(text.getBytes(ISO_8859_1));
    }
  }

  private static String text(ByteBuffer in) {
    int length = (int) number(in);
    int start = in.position();
    in.position(start + length);
    return length == 0 ? "" : new String(in.array(), in.arrayOffset() + start, length, ISO_8859_1);
  }
}
