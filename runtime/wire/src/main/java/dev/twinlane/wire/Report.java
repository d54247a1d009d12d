package dev.twinlane.wire;

import dev.twinlane.api.Reason;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * News of an order, as the report stream and the log both carry it. Mutable and reusable.
 *
 * <p>Its first {@link #BYTES} are all that a replica needs, and are read in place. A cancellation's
 * legs may follow them, or any other report's {@link Details}.
 */
public final class Report {
  public static final int TAG = 2;
  public static final int BYTES = 50 + Order.BYTES;

  /** The most that a report takes with its details. The trail has slots for no more. */
  public static final int MAX_BYTES = BYTES + 1620;

  /**
   * What a venue says beside the numbers. It gains components by {@link dev.twinlane.io.Since},
   * here and in {@link DetailsLayout}.
   *
   * @param executionId the venue's name for a fill, or empty
   * @param reason why it rejected or cancelled, in its own words, or empty
   * @param refersTo the execution ID of the fill that a bust or a correction concerns
   * @param fields those of the venue's message that its settings keep, such as {@code 30=XNAS
   *     851=1}
   * @param sent the FIX message of the request that this answers, with a bar after each field
   * @param received the venue's message, likewise
   */
  public record Details(
      String executionId,
      String reason,
      String account,
      String venueOrderId,
      String refersTo,
      String fields,
      String sent,
      String received) {
    public static final Details NONE = new Details("", "");

    private static final Codec<Details> CODEC =
        Codec.of(Details.class).with(Details.class, DetailsLayout.INSTANCE);

    /** The codec's own bytes take the rest. */
    private static final int TEXT_BYTES = MAX_BYTES - BYTES - 48;

    private static final int MOST_BYTES_A_CHAR = 3;

    /** Cuts texts that are longer than any venue's should be, so that a report always fits. */
    public Details {
      executionId = cut(executionId, 128);
      reason = cut(reason, 320);
      account = cut(account, 64);
      venueOrderId = cut(venueOrderId, 128);
      refersTo = cut(refersTo, 128);
      fields = cut(fields, 256);
      int names =
          executionId.length() + account.length() + venueOrderId.length() + refersTo.length();
      int texts = reason.length() + fields.length() + sent.length() + received.length();
      if (MOST_BYTES_A_CHAR * (names + texts) > TEXT_BYTES) {
        int room =
            TEXT_BYTES - bytes(executionId + reason + account + venueOrderId + refersTo + fields);
        int receivedBytes = bytes(received);
        if (bytes(sent) + receivedBytes > room) {
          sent = cut(sent, Math.max(room / 2, room - receivedBytes));
          received = cut(received, room - bytes(sent));
        }
      }
    }

    public Details(String executionId, String reason) {
      this(executionId, reason, "", "", "", "", "", "");
    }

    private static int bytes(String text) {
      return text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static String cut(String text, int bytes) {
      if (MOST_BYTES_A_CHAR * text.length() <= bytes) {
        return text;
      }
      CharBuffer characters = CharBuffer.wrap(text);
      StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(bytes), true);
      return text.substring(0, characters.position());
    }
  }

  /** What happened. It is stored by its place, so a new type goes last. */
  public enum Type {
    /** The outcome of an intent that the exchange took and acted on. */
    ACCEPTED,
    /** The outcome of an intent that the exchange took and refused for a business reason. */
    REJECTED,
    /** A trade. {@code order} is the root order as it was first sent. */
    FILL,
    /** The exchange cancelled a resting order unasked. {@code order} is the root order. */
    CANCELLED,
    /** The exchange raised the epoch. Of {@code order}, only the strategy counts. */
    FENCED,
    /**
     * The outcome of an intent that the holder of {@code epoch} will never send, and of the intents
     * linked behind it. It comes from that holder, not the exchange, and has no sequence number. It
     * is void if a later grant stands before it in the log. Those intents follow it in its record,
     * since no other entry holds their terms.
     */
    CANCELLED_UNSENT,
    /** A {@link #FILL} of this quantity and price is taken back. Its order may have ended. */
    BUSTED,
    /** The venue changed what rests unasked. {@code fillPrice} is the new limit, or 0. */
    RESTATED;

    /** Returns whether it moves a position. */
    public boolean isTrade() {
      return this == FILL || this == BUSTED;
    }

    /** Returns whether it settles an intent. */
    public boolean isOutcome() {
      return this == ACCEPTED || this == REJECTED || this == CANCELLED_UNSENT;
    }
  }

  /** Why an emitter cancelled an intent. It is stored by its place, so a new reason goes last. */
  public enum Unsent {
    /** The cancellation is a repeat, or of an earlier release. */
    UNKNOWN,
    /** It was too old to send, or its day had ended. */
    EXPIRED,
    /** It was sent, and the venue did not take it because it came too late. */
    REFUSED_AS_LATE,
    HALTED,
    /** The venue took a later intent, so this one could no longer go in its turn. */
    PASSED_OVER
  }

  /** The type and the reason share a byte. */
  private static final int REASON_SHIFT = 4;

  private static final ThreadLocal<ExpandableArrayBuffer> SCRATCH =
      ThreadLocal.withInitial(ExpandableArrayBuffer::new);
  private static final Unsent[] UNSENT = Unsent.values();
  private static final Reason[] REASONS = Reason.values();
  private static final Type[] TYPES = Type.values();

  public Type type = Type.ACCEPTED;
  public Reason reason = Reason.NONE;

  /**
   * Its number in the exchange's report stream, from 0. A cancellation has none, and names here the
   * oldest intent in its sender's outbox, or 0: no older one is cancelled again under its epoch.
   */
  public long sequence;

  public long timeNs;
  public long epoch;
  public long fillQuantity;

  /** A cancellation has none, and keeps its {@link #unsent} reason here. */
  public long fillPrice;

  /** How much of the root order still rests after this. */
  public long leavesQuantity;

  public final Order order = new Order();

  /** Only {@link #readWithDetails} fills it in, since that makes garbage. */
  public Details details = Details.NONE;

  /**
   * The {@link AccountCode} of the order as it was sent. Only {@link #readAccounts} fills it in.
   */
  public int sentAccount;

  /** Likewise, that of the account which the venue names. */
  public int echoedAccount;

  /** Reads just the sequence number of an encoded report. */
  public static long sequence(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + 2);
  }

  /** Reads just the strategy of an encoded report. */
  public static int strategy(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + 50 + 48);
  }

  /** Returns how many linked intents follow this report in its record of {@code length} bytes. */
  public int legs(int length) {
    return type == Type.CANCELLED_UNSENT ? (length - BYTES) / Order.BYTES : 0;
  }

  /** Returns why a cancellation was made. */
  public Unsent unsent() {
    return fillPrice >= 0 && fillPrice < UNSENT.length ? UNSENT[(int) fillPrice] : Unsent.UNKNOWN;
  }

  public void setUnsent(Unsent why) {
    fillPrice = why.ordinal();
  }

  /** Returns by how many shares it moves the position. */
  public long bought() {
    long shares = order.side.sign() * fillQuantity;
    return type == Type.FILL ? shares : type == Type.BUSTED ? -shares : 0;
  }

  /** Returns where in a cancellation's record a linked intent starts. */
  public static int legAt(int leg) {
    return BYTES + leg * Order.BYTES;
  }

  /** Writes it, and returns its length, which is {@link #BYTES} unless it has details. */
  public int write(MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset, (byte) TAG);
    buffer.putByte(offset + 1, (byte) (type.ordinal() | reason.ordinal() << REASON_SHIFT));
    buffer.putLong(offset + 2, sequence);
    buffer.putLong(offset + 10, timeNs);
    buffer.putLong(offset + 18, epoch);
    buffer.putLong(offset + 26, fillQuantity);
    buffer.putLong(offset + 34, fillPrice);
    buffer.putLong(offset + 42, leavesQuantity);
    order.write(buffer, offset + 50);
    return details.equals(Details.NONE)
        ? BYTES
        : BYTES + Details.CODEC.encode(details, buffer, offset + BYTES);
  }

  public static Report fromBytes(byte[] bytes) {
    Report report = new Report();
    DirectBuffer buffer = new UnsafeBuffer(bytes);
    report.readWithDetails(buffer, 0, bytes.length);
    report.readAccounts(buffer, 0, bytes.length);
    return report;
  }

  public byte[] toBytes() {
    ExpandableArrayBuffer buffer = SCRATCH.get();
    int length = write(buffer, 0);
    return Arrays.copyOf(buffer.byteArray(), length);
  }

  public void readWithDetails(DirectBuffer buffer, int offset, int length) {
    read(buffer, offset, length);
    if (length > legAt(legs(length))) {
      details = Details.CODEC.decode(buffer, offset + BYTES, length - BYTES);
    }
  }

  /** Follows a {@link #read} of the same bytes. */
  public void readAccounts(DirectBuffer buffer, int offset, int length) {
    boolean answersNew = order.kind == Order.Kind.NEW && type == Type.ACCEPTED;
    sentAccount = answersNew || type == Type.FILL ? AccountCode.sentIn(buffer, offset, length) : 0;
    echoedAccount = type.isTrade() ? AccountCode.echoedIn(buffer, offset, length) : 0;
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length >= BYTES, "a report has the wrong length");
    int codes = buffer.getByte(offset + 1) & 0xff;
    type = Order.choice(TYPES, codes & ((1 << REASON_SHIFT) - 1));
    reason = Order.choice(REASONS, codes >> REASON_SHIFT);
    MalformedException.check(
        length == legAt(legs(length))
            || (type != Type.CANCELLED_UNSENT
                && length <= MAX_BYTES
                && Details.CODEC.knows(Codec.tag(buffer, offset + BYTES))),
        "a report has the wrong length");
    details = Details.NONE;
    sequence = buffer.getLong(offset + 2);
    timeNs = buffer.getLong(offset + 10);
    epoch = buffer.getLong(offset + 18);
    fillQuantity = buffer.getLong(offset + 26);
    fillPrice = buffer.getLong(offset + 34);
    leavesQuantity = buffer.getLong(offset + 42);
    order.read(buffer, offset + 50);
  }
}
