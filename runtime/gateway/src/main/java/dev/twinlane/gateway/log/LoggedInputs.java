package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.Input;
import dev.twinlane.log.Batch;
import dev.twinlane.wire.Records;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** Reads the gateway's log from outside, as the lab does to time an order's way through it. */
public final class LoggedInputs {
  private LoggedInputs() {}

  /** Shows each input of a batch with its position. */
  public static void read(Batch batch, ObjLongConsumer<Input> reader) {
    DirectBuffer buffer = batch.buffer();
    int end = batch.offset() + batch.length();
    for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
      int length = Records.bodyLength(buffer, record) - Long.BYTES;
      reader.accept(
          Proposal.input(buffer, Records.body(record) + Long.BYTES, length),
          Records.position(buffer, record));
    }
  }
}
