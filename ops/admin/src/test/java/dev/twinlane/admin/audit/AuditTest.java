package dev.twinlane.admin.audit;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static dev.twinlane.wire.Report.Type.ACCEPTED;
import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static dev.twinlane.wire.Report.Type.FILL;
import static dev.twinlane.wire.Report.Type.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Site;
import dev.twinlane.log.store.Inspection;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Sequences;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTest {
  private static final String NAME = "=cmd|\"x\"\n!A1";
  private static final long DAY_NS = 86_400 * World.SECOND_NS;

  private final ScriptedLane lane = new ScriptedLane();
  private final FakeDisk data = lane.at(NORTH).disk();
  private final FakeDisk archive = lane.at(NORTH).archive();
  private final long deployedAt = lane.add(new Entry.Deploy(deployment("a1", "1"), "kim"));
  private long epoch = grant(NORTH);

  @Test
  void anOrderFilledLongAfterwardsIsExplainedTheSameOnceItsSegmentsHaveExpired()
      throws IOException {
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, deployment("a1", "2"), 1, "lee"));
    Order order = order(lane.ticks(9) + 4, 0);
    long firstEpoch = epoch;
    log(ACCEPTED, order, 100);
    lane.add(new Entry.Change(Entry.Change.Action.REVISE, deployment("b2", "3"), 2, "pat"));
    trade(150);
    epoch = grant(SOUTH);
    fill(order, 30, 100_000, 70);
    Order cancel = order(lane.ticks(1), 0);
    cancel.kind = Order.Kind.CANCEL;
    cancel.rootId = order.id;
    fill(order, 10, 140_000, 60);
    log(ACCEPTED, cancel, 0);
    lane.fill(2);
    lane.settle();

    Explanation story = explain(order, data, archive);
    assertThat(story.outcome()).isEqualTo("accepted");
    assertThat(story.cause().entry()).containsEntry("type", "tick").containsEntry("size", 5L);
    assertThat(story.cause().time()).isEqualTo("2031-03-14T00:00:00.000000000Z");
    assertThat(story.emitter()).extracting("epoch", "site").containsExactly(firstEpoch, "north");
    assertThat(story.code()).extracting("jar", "set.position").containsExactly("a1", deployedAt);
    assertThat(story.parameters())
        .extracting("name", "value", "set.by")
        .containsExactlyInAnyOrder(tuple("lot", "2", "lee"), tuple("width", "9", "kim"));
    assertThat(story.order().state()).isEqualTo("cancelled");
    assertThat(story.order().filledQuantity()).isEqualTo(40);
    assertThat(story.order().averagePrice()).isEqualByComparingTo("11");
    assertThat(story.order().events())
        .extracting("event", "kind", "site")
        .containsExactly(
            tuple("accepted", "new", "north"),
            tuple("fill", "new", "south"),
            tuple("fill", "new", "south"),
            tuple("accepted", "cancel", "south"));
    assertThat(story.notes()).isEmpty();
    assertThat(explain(cancel, data).order()).isEqualTo(story.order());
    assertThat(explain(cancel, data).code().set().by()).isEqualTo("pat");
    assertThat(explain(order, data)).as("with no trail at all").isEqualTo(story);
    assertThat(explain(order, archive).notes()).singleElement().asString().contains("caused it");

    lane.trim();
    assertThat(explain(order, archive)).isEqualTo(story);
    lane.expire();
    assertThat(archive.list()).noneMatch(name -> name.endsWith(".archive1"));
    assertThat(explain(order, archive)).isEqualTo(story);
  }

  @Test
  void aCancellationCountsOnceWithItsLegsAndNotAfterALaterGrant() throws IOException {
    Order first = order(lane.ticks(1), 0);
    Order leg = order(OrderIds.position(first.id), 1);
    leg.linked = true;
    Order overruled = order(lane.ticks(1), 0);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    Report late = report(CANCELLED_UNSENT, overruled);
    epoch = grant(SOUTH);
    lane.report(late);
    lane.settle();
    assertThat(explain(overruled, archive).outcome()).isEqualTo("unknown");

    log(REJECTED, overruled, 0);
    lane.settle();
    assertThat(export(everything(), archive))
        .extracting(row -> row.get("order_id"), row -> row.get("outcome"), row -> row.get("site"))
        .containsExactly(
            tuple(id(first).text(), "cancelled-unsent", "north"),
            tuple(id(leg).text(), "cancelled-unsent", "north"),
            tuple(id(overruled).text(), "rejected", "south"));
    assertThat(explain(first, archive).order().events()).hasSize(1);
    assertThat(explain(leg, data).notes()).singleElement().asString().contains(id(first).text());
    assertThat(explain(overruled, archive).order().state()).isEqualTo("rejected");
  }

  @Test
  void aRecordThatEndsInLostHistoryIsExportedButNotAsWhole() throws IOException {
    trade(3);
    lane.settle();
    assertThat(audit(List.of(archive)).select(everything(), false).doubts()).isEmpty();
    lane.add(new Entry.HistoryLost("reports are missing"));
    lane.settle();

    assertThat(export(everything(), data, archive)).isNotEmpty();
    assertThat(audit(List.of(data, archive)).select(everything(), false).doubts())
        .singleElement()
        .asString()
        .contains("lane 0 is halted", "reports are missing");
  }

  @Test
  void aHaltIsMentionedOnlyIfItStoodDuringTheOrdersLife() throws IOException {
    Order held = order(lane.ticks(1), 0);
    held.maxAgeNs = World.SECOND_NS;
    lane.add(new Entry.Halt(1, "another", false, "pat", ""));
    long halt = lane.add(new Entry.Halt(2, Entry.Halt.ALL, false, "kim", "bad prices"));
    lane.report(report(CANCELLED_UNSENT, held));
    lane.add(new Entry.Lift(Entry.Halt.ALL, halt, "kim"));
    Order stale = order(lane.ticks(1), 0);
    stale.maxAgeNs = 1_000;
    lane.report(report(CANCELLED_UNSENT, stale));
    lane.settle();

    assertThat(explain(held, data).notes())
        .noneMatch(note -> note.contains("older"))
        .last()
        .asString()
        .endsWith("by kim: bad prices");
    assertThat(explain(stale, data).notes()).singleElement().asString().contains("older than");
  }

  @Test
  void anIdWithNoOutcomeIsRefusedOnlyWhereTheLogRulesItOut() throws IOException {
    long passedOver = lane.ticks(2);
    log(ACCEPTED, order(passedOver + 1, 0), 100);
    long checkpoint = lane.add(new Entry.Checkpoint());
    long pending = lane.ticks(1);
    lane.settle();

    assertThat(explain(order(pending, 0), data).outcome()).isEqualTo("unknown");
    refused(id(order(passedOver, 0)), "has taken later intents");
    refused(id(order(checkpoint, 0)), "is not one that");
    refused(id(order(pending + 1000, 0)), "the record ends at position");
    refused(new OrderIds.Parts(7, 0, 5, OrderIds.of(pending, 0)), "had no strategy 5");
    refused(new OrderIds.Parts(7, 1, 0, OrderIds.of(pending, 0)), "of lane 1");
    refused(new OrderIds.Parts(8, 0, 0, OrderIds.of(pending, 0)), "another cluster");
  }

  @Test
  void anExportKeepsNamesAsTextAndObeysItsFilters() throws IOException {
    lane.add(new Entry.Session(Sequences.first(1), lane.timeNs, true));
    List<String> before = trade(600);
    lane.timeNs += DAY_NS;
    lane.add(new Entry.Session(Sequences.first(2), lane.timeNs, true));
    List<String> after = trade(5);
    lane.settle();

    assertThat(export(everything(), archive))
        .allMatch(row -> row.get("strategy").equals("'" + NAME));
    assertThat(ids(Filter.parse("orders", NAME, "", "2031-03-14", "", ""), archive))
        .isEqualTo(before);
    assertThat(ids(Filter.parse("orders", "", "", "", "2031-03-14T20:00-04:00", ""), archive))
        .isEqualTo(after);
    assertThat(ids(Filter.parse("orders", "", "", "", "", "2031-03-15T00:00Z"), archive))
        .isEqualTo(before);
    assertThat(ids(Filter.parse("orders", "", "", "1", "", ""), archive)).isEqualTo(before);
    assertThat(export(Filter.parse("orders", "", "", "2", "", ""), archive))
        .hasSameSizeAs(after)
        .allMatch(row -> row.get("day").equals("2"));
    assertThat(ids(Filter.parse("orders", "", "", "3", "", ""), archive)).isEmpty();
    assertThat(ids(Filter.parse("orders", "", "rejected", "", "", ""), archive)).isEmpty();
    assertThat(ids(Filter.parse("fills", "", "", "2031-03-15", "", ""), archive)).isEqualTo(after);
    assertThatThrownBy(() -> ids(Filter.parse("orders", "typo", "", "", "", ""), archive))
        .hasMessageContaining("no strategy named typo");
  }

  @ParameterizedTest
  @CsvSource({
    "trades,'','','','',orders and fills",
    "fills,accepted,'','','',no outcome",
    "orders,filled,'','','',cancelled-unsent",
    "orders,'',14/03/2031,'','',a date such as",
    "orders,'',9999-01-01,'','',the year",
    "orders,'','',2031-03-14T09:30,'',with its zone",
    "orders,'',2031-03-14,2031-03-15T00:00Z,'',no time between"
  })
  void aWrongFilterSaysWhy(
      String what, String outcome, String day, String from, String to, String cause) {
    assertThatThrownBy(() -> Filter.parse(what, "", outcome, day, from, to))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aDamagedVolumeIsReadAroundAndIsMadeAgainBeforeItsSegmentsExpire() throws IOException {
    List<String> all = trade(200);
    lane.fill(2);
    lane.settle();
    String volume = ScriptedLane.file(archive, ".trail1");
    archive.flipBit(volume, 4096 + 17, 0);

    List<Inspection.Flaw> flaws = new ArrayList<>();
    StoredTrail.verify(List.of(archive), 0, 1, flaws::add);
    assertThat(flaws)
        .singleElement()
        .matches(at -> at.file().endsWith(volume) && at.offset() == 4096);
    assertThatThrownBy(() -> ids(everything(), archive)).hasMessageContaining("has gaps");
    assertThat(ids(everything(), archive, data)).isEqualTo(all);
    lane.expire();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void theOtherSiteFillsAGapThatIsOtherwiseReported() throws IOException {
    List<String> all = trade(200);
    lane.fill(2);
    lane.expire();
    FakeDisk other = lane.at(SOUTH).archive();
    archive.delete(ScriptedLane.file(archive, ".trail1"));
    other.delete(other.list().stream().filter(name -> name.endsWith(".trail1")).toList().get(4));

    OrderIds.Parts first = OrderIds.parse(all.get(0));
    assertThat(audit(List.of(archive)).explain(first).notes())
        .anyMatch(note -> note.contains("missing"));
    assertThatThrownBy(() -> ids(everything(), other)).hasMessageContaining("has gaps");
    Audit both = audit(List.of(archive), List.of(other));
    assertThat(both.explain(first).notes()).isEmpty();
    assertThat(rows(both, everything())).map(row -> row.get("order_id")).isEqualTo(all);
  }

  @Test
  void aKeeperGoesOnWhereItsFilesEndAfterAPowerLoss() throws IOException {
    List<String> all = new ArrayList<>();
    for (int life = 0; life < 4; life++) {
      all.addAll(trade(30 + life));
      lane.at(NORTH).node().powerLoss();
      lane.at(NORTH).node().restart();
      lane.world.runFor(World.SECOND_NS);
      lane.awaitLeader();
    }
    lane.settle();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void theArchiveIsWholeSoonAfterTheClose() throws IOException {
    List<String> all = new ArrayList<>(trade(2));
    lane.add(new Entry.Session(1, lane.timeNs, false));
    all.addAll(trade(2));
    lane.world.runFor(200 * World.MILLISECOND_NS);
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void aFullArchiveRaisesOneAlarmAndLosesNoOrder() throws IOException {
    lane.settle();
    lane.at(NORTH).node().archive().setCapacityBytes(1);
    List<String> all = trade(100);
    assertThat(lane.at(NORTH).node().alarms()).singleElement().asString().contains("audit trail");
    lane.at(NORTH).node().archive().setCapacityBytes(Long.MAX_VALUE);
    lane.fill(2);
    lane.expire();
    assertThat(ids(everything(), archive)).isEqualTo(all);
  }

  @Test
  void anInspectionNamesTheFileAndOffsetOfEachKindOfDamage() throws IOException {
    lane.fill(5);
    lane.trim();
    assertThat(flaws()).isEmpty();

    List<String> segments =
        archive.list().stream().filter(name -> name.endsWith(".archive1")).toList();
    archive.flipBit(segments.get(0), 20_000, 3);
    assertThat(flaws())
        .singleElement()
        .matches(at -> at.file().endsWith(segments.get(0)) && !at.torn())
        .matches(at -> at.offset() > 20_000 - 8_200 && at.offset() <= 20_000);
    archive.flipBit(segments.get(0), 20_000, 3);

    String newest = ScriptedLane.file(data, ".log1");
    data.flipBit(newest, data.sizes().get(newest) - 1, 0);
    assertThat(flaws()).singleElement().matches(Inspection.Flaw::torn);
    data.rename(newest, newest.replaceFirst("-after\\d+", "-after9"));
    archive.delete(
        segments.stream().filter(name -> !name.contains("-at1-")).findFirst().orElseThrow());
    assertThat(flaws())
        .extracting(Inspection.Flaw::what)
        .anyMatch(what -> what.contains("no file before it"));
    archive.list().forEach(archive::delete);
    assertThat(flaws())
        .extracting(Inspection.Flaw::what)
        .anyMatch(what -> what.contains("ends in term 9"));
  }

  private List<Inspection.Flaw> flaws() throws IOException {
    List<Inspection.Flaw> flaws = new ArrayList<>();
    Inspection.run(List.of(data, archive), 0, LogListing::check, flaws::add);
    return flaws;
  }

  private static Deployment deployment(String jar, String lot) {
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

  private long grant(Site site) {
    return lane.add(new Entry.Grant(0, site, 1));
  }

  private Order order(long position, int ordinal) {
    Order order = new Order();
    order.id = OrderIds.of(position, ordinal);
    order.rootId = order.id;
    order.symbol = ScriptedLane.SYMBOL;
    order.quantity = 100;
    order.price = 123_400;
    order.causeTimeNs = lane.timeNs;
    return order;
  }

  private Report report(Report.Type type, Order order) {
    Report report = new Report();
    report.type = type;
    report.epoch = epoch;
    report.timeNs = lane.timeNs + 2_000_000;
    report.order.copyFrom(order);
    return report;
  }

  private void log(Report.Type type, Order order, long leaves) {
    Report report = report(type, order);
    report.leavesQuantity = leaves;
    lane.report(report);
  }

  private void fill(Order order, long quantity, long price, long leaves) {
    Report report = report(FILL, order);
    report.fillQuantity = quantity;
    report.fillPrice = price;
    report.leavesQuantity = leaves;
    lane.report(report);
  }

  /** Logs orders that fill at once, and returns their IDs. */
  private List<String> trade(int count) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Order order = order(lane.ticks(50) + i % 50, 0);
      log(ACCEPTED, order, 100);
      fill(order, 100, 123_400, 0);
      ids.add(id(order).text());
    }
    return ids;
  }

  private static OrderIds.Parts id(Order order) {
    return new OrderIds.Parts(ScriptedLane.CLUSTER, 0, 0, order.id);
  }

  private static Audit audit(List<Disk> site) {
    return new Audit(ScriptedLane.CLUSTER, Map.of(0, List.of(trail(site))), symbol -> "S" + symbol);
  }

  private static Audit audit(List<Disk> one, List<Disk> other) {
    List<Trail> sites = Stream.of(one, other).map(AuditTest::trail).toList();
    return new Audit(ScriptedLane.CLUSTER, Map.of(0, sites), symbol -> "S" + symbol);
  }

  private static Trail trail(List<Disk> disks) {
    return new StoredTrail(disks, ScriptedLane.CLUSTER, 0);
  }

  private static Explanation explain(Order order, Disk... disks) throws IOException {
    return audit(List.of(disks)).explain(id(order));
  }

  private void refused(OrderIds.Parts id, String why) {
    assertThatThrownBy(() -> audit(List.of(data, archive)).explain(id))
        .isInstanceOf(UnknownOrderException.class)
        .hasMessageContaining(why);
  }

  private static Filter everything() {
    return Filter.parse("orders", "", "", "", "", "");
  }

  private static List<String> ids(Filter filter, Disk... disks) throws IOException {
    return export(filter, disks).stream().map(row -> row.get("order_id")).toList();
  }

  private static List<CSVRecord> export(Filter filter, Disk... disks) throws IOException {
    return rows(audit(List.of(disks)), filter);
  }

  private static List<CSVRecord> rows(Audit audit, Filter filter) throws IOException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    audit.select(filter, false).writeCsv(csv);
    CSVFormat format = CSVFormat.DEFAULT.builder().setHeader().get();
    return format.parse(new StringReader(csv.toString(StandardCharsets.UTF_8))).getRecords();
  }
}
