package dev.twinlane.node.lane;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Batch;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * Saves the reports in an archived segment, as CSV, before the segment expires. Grants are saved
 * too, since a cancellation that follows a later grant is void.
 */
final class Outcomes {
  private static final String HEADER =
      "position,time_ns,type,strategy,epoch,order_id,root_id,kind,symbol,side,quantity,price,"
          + "fill_quantity,fill_price\n";

  private static final int GRANT_TAG = Entry.CODEC.tagOf(Entry.Grant.class);

  private Outcomes() {}

  static void save(Disk archive, String segment, Iterable<Batch> batches, int clusterId, int lane)
      throws IOException {
    StringBuilder csv = new StringBuilder(HEADER);
    Report report = new Report();
    for (Batch batch : batches) {
      DirectBuffer buffer = batch.buffer();
      int end = batch.offset() + batch.length();
      for (int record = batch.offset(); record < end; record += Records.length(buffer, record)) {
        if (Records.tag(buffer, record) == Report.TAG) {
          report.read(buffer, Records.body(record), Records.bodyLength(buffer, record));
          if (report.type != Report.Type.FENCED) {
            csv.append(row(Records.position(buffer, record), report, clusterId, lane));
          }
        } else if (Records.tag(buffer, record) == GRANT_TAG) {
          long epoch = Records.position(buffer, record);
          int strategy = ((Entry.Grant) Records.entry(buffer, record)).strategy();
          csv.append(epoch + ",,GRANT," + strategy + "," + epoch + ",,,,,,,,,\n");
        }
      }
    }
    try (DiskFile file = archive.open("outcomes-" + segment + ".csv")) {
      file.write(0, StandardCharsets.US_ASCII.encode(csv.toString()));
      file.sync();
    }
    archive.sync();
  }

  private static String row(long position, Report report, int clusterId, int lane) {
    Order order = report.order;
    return Stream.of(
            position,
            report.timeNs,
            report.type,
            order.strategy,
            report.epoch,
            OrderIds.text(clusterId, lane, order.strategy, order.id),
            OrderIds.text(clusterId, lane, order.strategy, order.rootId),
            order.kind,
            order.symbol,
            order.side,
            order.quantity,
            order.price,
            report.fillQuantity,
            report.fillPrice)
        .map(String::valueOf)
        .collect(Collectors.joining(",", "", "\n"));
  }
}
