package dev.twinlane.gateway.warmup;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Submission;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A worker's or a lane's link to a member of a {@link PaperDay}. It only counts what it gets. */
final class PaperLink implements Link {
  private final LinkHandler member;
  private final Submission submission = new Submission();
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Submission.BYTES]);
  long frames;

  PaperLink(LinkHandler member) {
    this.member = member;
    member.onOpen(this);
  }

  <T> void tell(Codec<T> codec, T message) {
    byte[] bytes = codec.toBytes(message);
    member.onFrame(this, new UnsafeBuffer(bytes), 0, bytes.length);
  }

  void submit(long epoch, Order intent) {
    submission.epoch = epoch;
    submission.order.copyFrom(intent);
    submission.seal(intent);
    submission.write(frame, 0);
    member.onFrame(this, frame, 0, Submission.BYTES);
  }

  @Override
  public String peer() {
    return "paper";
  }

  @Override
  public void send(DirectBuffer buffer, int offset, int length) {
    frames++;
  }

  @Override
  public void flush() {}

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
