package dev.twinlane.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The fixed layouts of {@link Order}, {@link Submission} and {@link Report}. */
class OrderTest {
  private static final int OFFSET = 3;

  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[OFFSET + Report.BYTES]);

  @Property(seed = "1", tries = 300)
  void aReportReadsBack(@ForAll long seed, @ForAll Report.Type type) {
    Random random = new Random(seed);
    Report report = new Report();
    report.type = type;
    report.reason = pick(Reason.values(), random);
    report.sequence = random.nextLong();
    report.timeNs = random.nextLong();
    report.epoch = random.nextLong();
    report.fillQuantity = random.nextLong();
    report.fillPrice = random.nextLong();
    report.leavesQuantity = random.nextLong();
    fill(report.order, random);
    report.write(buffer, OFFSET);
    Report read = new Report();
    read.read(buffer, OFFSET, Report.BYTES);
    assertThat(read).usingRecursiveComparison().isEqualTo(report);
    assertThat(Codec.tag(buffer, OFFSET)).isEqualTo(Report.TAG);
    assertThat(Report.strategy(buffer, OFFSET)).isEqualTo(report.order.strategy);
  }

  @Property(seed = "2", tries = 300)
  void aSubmissionReadsBackAndItsOrderCopies(@ForAll long seed, @ForAll long epoch) {
    Submission submission = new Submission();
    submission.epoch = epoch;
    fill(submission.order, new Random(seed));
    submission.seal(submission.order);
    submission.write(buffer, OFFSET);
    Submission read = new Submission();
    read.read(buffer, OFFSET, Submission.BYTES);
    assertThat(read).usingRecursiveComparison().isEqualTo(submission);
    Order copy = new Order();
    copy.copyFrom(read.order);
    assertThat(copy).usingRecursiveComparison().isEqualTo(submission.order);
  }

  @Property(seed = "4", tries = 20)
  void aSubmissionWithAFlippedBitIsRefusedOrReadsTheSame(@ForAll long seed) {
    Submission sent = new Submission();
    fill(sent.order, new Random(seed));
    sent.seal(sent.order);
    for (int bit = Byte.SIZE; bit < Submission.BYTES * Byte.SIZE; bit++) {
      sent.write(buffer, 0);
      buffer.putByte(bit / Byte.SIZE, (byte) (buffer.getByte(bit / Byte.SIZE) ^ (1 << (bit % 8))));
      Submission read = new Submission();
      Throwable refusal = catchThrowable(() -> read.read(buffer, 0, Submission.BYTES));
      if (refusal == null) {
        assertThat(read).as("bit %d", bit).usingRecursiveComparison().isEqualTo(sent);
      } else {
        assertThat(refusal).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Property(seed = "3", tries = 50)
  void eachTermCountsInSameTerms(@ForAll long seed) {
    Order order = new Order();
    fill(order, new Random(seed));
    List<Consumer<Order>> changes =
        List.of(
            o -> o.id++,
            o -> o.rootId++,
            o -> o.symbol++,
            o -> o.quantity++,
            o -> o.price++,
            o -> o.immediate = !o.immediate,
            o -> o.fillOrKill = !o.fillOrKill,
            o -> o.shortSale = !o.shortSale,
            o -> o.postOnly = !o.postOnly,
            o -> o.profile ^= 32,
            o -> o.selfTradeGroup ^= 64,
            o ->
                o.auction =
                    o.auction == Order.Auction.OPEN ? Order.Auction.CLOSE : Order.Auction.OPEN,
            o -> o.kind = o.kind == Order.Kind.NEW ? Order.Kind.CANCEL : Order.Kind.NEW,
            o -> o.side = o.side == Side.BUY ? Side.SELL : Side.BUY);
    for (Consumer<Order> change : changes) {
      Order other = new Order();
      other.copyFrom(order);
      assertThat(other.sameTerms(order)).isTrue();
      change.accept(other);
      assertThat(other.sameTerms(order)).isFalse();
    }
  }

  @Property(seed = "4", tries = 500)
  void anyBytesAreAReportOrMalformed(
      @ForAll @Size(max = Report.BYTES) byte[] start,
      @ForAll @IntRange(min = -1, max = 1) int extra) {
    UnsafeBuffer bytes = new UnsafeBuffer(Arrays.copyOf(start, Report.BYTES + extra));
    Report report = new Report();
    try {
      report.read(bytes, 0, bytes.capacity());
      assertThat(extra).isZero();
      assertThat(report.toBytes()[1]).isEqualTo(bytes.getByte(1));
    } catch (MalformedException refused) {
      assertThat(refused)
          .hasMessageMatching(extra == 0 ? ".*unknown code" : ".*(wrong length|unknown code)");
    }
  }

  @Test
  void detailsFollowAReportAndOnlyThoseWhoAskReadThem() {
    Report report = new Report();
    report.type = Report.Type.REJECTED;
    String text = "\uD83D\uDCC9".repeat(999);
    report.details = new Report.Details(text, text, text, text, text, text, text, text);
    UnsafeBuffer bytes = new UnsafeBuffer(report.toBytes());
    Report read = new Report();

    read.readWithDetails(bytes, 0, bytes.capacity());
    assertThat(read).usingRecursiveComparison().isEqualTo(report);
    assertThat(read.details.reason()).isEqualTo("\uD83D\uDCC9".repeat(80));
    assertThat(read.legs(bytes.capacity())).isZero();
    read.read(bytes, 0, bytes.capacity());
    assertThat(read.toBytes()).hasSize(Report.BYTES);
  }

  @Test
  void aCodeOfALaterReleaseIsRefusedAndNeverLeftOff() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      long codes = 1L << bit;
      Order order = new Order();
      Throwable refusal = catchThrowable(() -> order.setWords(0, codes));
      assertThat(refusal instanceof MalformedException || order.codes() == codes)
          .as("bit %d", bit)
          .isTrue();
    }
  }

  private static void fill(Order order, Random random) {
    order.strategy = random.nextInt();
    order.id = random.nextLong();
    order.rootId = random.nextLong();
    order.kind = pick(Order.Kind.values(), random);
    order.symbol = random.nextInt(Integer.MAX_VALUE);
    order.side = pick(Side.values(), random);
    order.quantity = random.nextLong();
    order.price = random.nextLong();
    order.cause = pick(Order.Cause.values(), random);
    order.causeTimeNs = random.nextLong();
    order.maxAgeNs = random.nextLong();
    order.linked = random.nextBoolean();
    order.immediate = random.nextBoolean();
    order.fillOrKill = random.nextBoolean();
    order.shortSale = random.nextBoolean();
    order.postOnly = random.nextBoolean();
    order.auction = pick(Order.Auction.values(), random);
    order.profile = random.nextInt(Ticket.MAX_PROFILE + 1);
    order.selfTradeGroup = random.nextInt(Order.MAX_SELF_TRADE_GROUP + 1);
    if (order.kind == Order.Kind.NEW) {
      order.rootId = order.id;
      order.tag = random.nextLong();
    }
  }

  private static <T> T pick(T[] values, Random random) {
    return values[random.nextInt(values.length)];
  }
}
