package dev.twinlane.admin.audit;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.FILL;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Site;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/** A scripted lane with one strategy, and ways to log its orders and to read them back. */
abstract class AuditFixture {
  static final String NAME = "=cmd|\"x\"\n!A1";
  static final long DAY_NS = 86_400 * World.SECOND_NS;

  final ScriptedLane lane = new ScriptedLane();
  final FakeDisk data = lane.at(NORTH).disk();
  final FakeDisk archive = lane.at(NORTH).archive();
  final long deployedAt = lane.add(new Entry.Deploy(deployment("a1", "1"), "kim"));
  long epoch = grant(NORTH);

  static Deployment deployment(String jar, String lot) {
    return new Deployment(
        0,
        NAME,
        0,
        NORTH,
        1,
        jar,
        "Maker",
        Map.of("lot", lot, "width", "9"),
        new int[] {ScriptedLane.SYMBOL},
        4096,
        Deployment.Limits.DEFAULTS);
  }

  long grant(Site site) {
    return lane.add(new Entry.Grant(0, site, 1));
  }

  Order order(long position, int ordinal) {
    Order order = new Order();
    order.id = OrderIds.of(position, ordinal);
    order.rootId = order.id;
    order.symbol = ScriptedLane.SYMBOL;
    order.quantity = 100;
    order.price = 123_400;
    order.causeTimeNs = lane.timeNs;
    return order;
  }

  Report report(Report.Type type, Order order) {
    Report report = new Report();
    report.type = type;
    report.epoch = epoch;
    report.timeNs = lane.timeNs + 2_000_000;
    report.order.copyFrom(order);
    return report;
  }

  void log(Report.Type type, Order order, long leaves) {
    Report report = report(type, order);
    report.leavesQuantity = leaves;
    lane.report(report);
  }

  void fill(Order order, long quantity, long price, long leaves) {
    Report report = report(FILL, order);
    report.fillQuantity = quantity;
    report.fillPrice = price;
    report.leavesQuantity = leaves;
    lane.report(report);
  }

  /** Logs orders that fill at once, and returns their IDs. */
  List<String> trade(int count) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Order order = order(lane.ticks(50) + i % 50, 0);
      log(ACCEPTED, order, 100);
      fill(order, 100, 123_400, 0);
      ids.add(id(order).text());
    }
    return ids;
  }

  static OrderIds.Parts id(Order order) {
    return new OrderIds.Parts(ScriptedLane.CLUSTER, 0, 0, order.id);
  }

  static Audit audit(List<Disk> site) {
    return new Audit(ScriptedLane.CLUSTER, Map.of(0, List.of(trail(site))), symbol -> "S" + symbol);
  }

  static Audit audit(List<Disk> one, List<Disk> other) {
    List<Trail> sites = Stream.of(one, other).map(AuditFixture::trail).toList();
    return new Audit(ScriptedLane.CLUSTER, Map.of(0, sites), symbol -> "S" + symbol);
  }

  private static Trail trail(List<Disk> disks) {
    return Audit.trailIn(disks, ScriptedLane.CLUSTER, 0);
  }

  static Explanation explain(Order order, Disk... disks) throws IOException {
    return audit(List.of(disks)).explain(id(order));
  }

  void refused(OrderIds.Parts id, String why) {
    assertThatThrownBy(() -> audit(List.of(data, archive)).explain(id))
        .isInstanceOf(UnknownOrderException.class)
        .hasMessageContaining(why);
  }

  static Filter everything() {
    return Filter.parse("orders", "", "", "", "", "");
  }

  static List<String> ids(Filter filter, Disk... disks) throws IOException {
    return export(filter, disks).stream().map(row -> row.get("order_id")).toList();
  }

  static List<CSVRecord> export(Filter filter, Disk... disks) throws IOException {
    return rows(audit(List.of(disks)), filter);
  }

  static List<CSVRecord> rows(Audit audit, Filter filter) throws IOException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    audit.select(filter, false).writeCsv(csv);
    CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
    return format.parse(new StringReader(csv.toString(StandardCharsets.UTF_8))).getRecords();
  }

  static void copy(FakeDisk disk, Path directory, String lost) throws IOException {
    Path target = Files.createDirectories(directory);
    for (String name : disk.list()) {
      if (!name.matches(lost)) {
        try (DiskFile file = disk.open(name)) {
          ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
          file.read(0, bytes);
          Files.write(target.resolve(name), bytes.array());
        }
      }
    }
  }
}
