package dev.twinlane.admin.audit;

import static dev.twinlane.wire.Report.Type.CANCELLED_UNSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Site;
import dev.twinlane.output.Spelling;
import dev.twinlane.trail.TailService;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The stream over a real log and trail, with the desk's threads played by hand. */
class OrderStreamTest extends AuditFixture {
  private static final Filter ALL = Filter.parse("orders,fills,updates", "", "", "", "", "");

  private final Set<Site> down = new HashSet<>();
  private final LiveLane live =
      new LiveLane(List.of(new Node(Site.NORTH), new Node(Site.SOUTH)), 16 << 10);
  private final List<CompletableFuture<TrailMessage.Part>> unanswered = new ArrayList<>();

  /** The site whose trail never answers, as while its log node starts. */
  private @Nullable Site silent;

  private long nowNs;

  @Test
  void everyCursorResumesWithExactlyTheRestEvenAfterTheLogHasExpired() throws IOException {
    Reader reader = new Reader("").read();
    trade(3);
    Order first = order(lane.ticks(1), 0);
    Order leg = order(OrderIds.position(first.id), 1);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    trade(1);
    lane.report(report(CANCELLED_UNSENT, first), leg);
    Report overtaken = report(CANCELLED_UNSENT, order(lane.ticks(1), 0));
    epoch = grant(Site.SOUTH);
    lane.report(overtaken);
    Order resting = order(lane.ticks(1), 0);
    log(Report.Type.CANCELLED, resting, 0);
    log(Report.Type.BUSTED, resting, 0);
    List<List<Object>> rows = reader.read().rows;
    assertThat(rows).as("without the repeat and the void cancellation").hasSize(12);

    for (boolean expired : List.of(false, true)) {
      if (expired) {
        lane.fill(3);
        lane.expire();
        live.rest();
      }
      for (int i = 0; i < rows.size(); i++) {
        assertThat(new Reader(reader.cursors.get(i)).read().rows)
            .isEqualTo(rows.subList(i + 1, rows.size()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"adjustments, 4", "'fills,adjustments', 6"})
  void adjustmentsComeOnceFromEveryCursor(String what, int count) throws IOException {
    Filter filter = Filter.parse(what, "", "", "", "", "");
    Reader reader = new Reader("", filter).read();
    Rebooked first = rebooked(1, 2, 3);
    lane.add(first);
    trade(1);
    lane.add(first);
    lane.add(rebooked(4));
    trade(1);
    List<List<Object>> rows = reader.read().rows;
    assertThat(rows).hasSize(count);

    lane.fill(3);
    lane.expire();
    live.rest();
    assertThat(new Reader("", filter).read().rows).isEqualTo(rows);
    for (int i = 0; i < count; i++) {
      assertThat(new Reader(reader.cursors.get(i), filter).read().rows)
          .isEqualTo(rows.subList(i + 1, count));
    }
    assertThat(export(Filter.parse("adjustments", "", "", "", "", ""), archive))
        .map(row -> row.get("quantity"))
        .containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anAdjustmentThatIsLoggedLateIsInTheStreamThatFollowsAnExport(boolean follows)
      throws IOException {
    lane.add(rebooked(1));
    Rebooked late = rebooked(2);
    lane.timeNs += World.SECOND_NS;
    String until = Spelling.time(lane.timeNs);
    Reader reader = new Reader("", Filter.parse("adjustments", "", "", "", "", "").since(until));
    lane.ticks(1);
    if (follows) {
      lane.settle();
      reader.read();
    }
    lane.add(late);
    lane.settle();

    assertThat(export(Filter.parse("adjustments", "", "", "", "", until), data, archive))
        .map(row -> row.get("quantity"))
        .containsExactly("1");
    assertThat(reader.read().rows).map(row -> row.get(5)).containsExactly(2L);
  }

  private Rebooked rebooked(long... shares) {
    List<Rebooked.Line> lines =
        LongStream.of(shares)
            .mapToObj(n -> new Rebooked.Line(ScriptedLane.SYMBOL, n, n, 0))
            .toList();
    return new Rebooked(0, lane.ticks(1), 0, lane.timeNs, Rebooked.Kind.SET, lines);
  }

  @Test
  void aReaderOfAdjustmentsIsToldOnlyTheSplitsThatThoseLack() throws IOException {
    lane.add(split(1));
    lane.add(new Entry.Rules(Rebooked.SINCE, lane.timeNs));
    lane.add(split(2));
    lane.settle();

    assertThat(daysOfSplits("fills")).containsExactly(1, 2);
    assertThat(daysOfSplits("fills,adjustments")).containsExactly(1);
  }

  private static Entry split(int day) {
    Lineage lineage = Lineage.NONE.with(new Lineage.Split(day, 2, 1)).at(day);
    return new ChangeEntry.Relisted(
        SymbolTable.EMPTY.plus(ScriptedLane.SYMBOL, new Instrument("S", 100, 1).with(lineage)));
  }

  private List<Integer> daysOfSplits(String what) throws IOException {
    Reader reader = new Reader("", Filter.parse(what, "", "", "", "", "")).read();
    return reader.stream.symbols.takeNews().get(0).splits().stream()
        .map(Lineage.Split::day)
        .toList();
  }

  @Test
  void readerThatStallsThroughTheLossOfASiteMissesNothing() throws IOException {
    trade(2);
    lane.settle();
    Reader reader = new Reader(Cursor.NOW).read();
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      ids.addAll(trade(1));
      live.fetch(nowNs);
      if (i == 150) {
        down.add(Site.NORTH);
      }
    }
    // Which site learns of a commit first is up to their disks.
    while (lane.log(Site.SOUTH).commitPosition() == lane.log(Site.NORTH).commitPosition()
        && ids.size() < 400) {
      ids.addAll(trade(1));
      live.fetch(nowNs);
    }
    assertThat(live.from(OrderIds.position(OrderIds.parse(ids.get(200)).id()))).isNull();
    List<String> all = ids.stream().flatMap(id -> Stream.of(id, id)).toList();
    // The nodes stand still during a read, and South has yet to hear of the last fill's commit.
    assertThat(lane.log(Site.SOUTH).commitPosition())
        .isEqualTo(lane.log(Site.NORTH).commitPosition() - 1);
    assertThat(reader.read().ids()).isEqualTo(all.subList(0, all.size() - 1));
    lane.world.runFor(50 * World.MILLISECOND_NS);
    assertThat(reader.read().ids()).as("with no further record to prompt it").isEqualTo(all);

    down.add(Site.SOUTH);
    assertThatThrownBy(reader::read).isInstanceOf(IOException.class).hasMessageContaining("reach");
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReaderThatIsBehindWaitsForNoSilentSite(Site starting) throws IOException {
    List<String> ids = trade(300);
    lane.settle();
    silent = starting;

    assertThat(new Reader("").read().ids())
        .isEqualTo(ids.stream().flatMap(id -> Stream.of(id, id)).toList());
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPositionThatOneSiteHasYetToReachIsAskedOfASilentOneOnlyOnce() throws IOException {
    lane.settle();
    silent = Site.SOUTH;
    EitherTrail trail = new EitherTrail(0, live.sources());
    for (int look = 0; look < 3; look++) {
      Trail.Query beyond = LaneReader.REGISTERS.at(1_000_000);
      assertThat(trail.read(beyond, true, (timeNs, buffer, record) -> {}).held()).isFalse();
    }
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void cursorFromBeforeALaneWasAddedReadsThatFromItsStart() {
    Cursor old = new Cursor("", ScriptedLane.CLUSTER, 1);
    old.places.get(0).position = 77;
    Cursor grown = new Cursor(old.text(), ScriptedLane.CLUSTER, 3);
    assertThat(grown.places).extracting(place -> place.position).containsExactly(77L, 1L, 1L);
    refuses(grown.text(), "more lanes");
  }

  @Test
  void cursorThatDoesNotFitIsRefused() throws IOException {
    trade(2);
    lane.settle();
    String good = new Reader("").read().cursors.get(0);
    refuses(good.substring(0, good.length() - 4), "malformed");
    refuses(good.substring(0, 9) + "z" + good.substring(10), "malformed");
    refuses("né", "malformed");
    refuses(new Cursor("", ScriptedLane.CLUSTER + 1, 1).text(), "another cluster");
    Cursor changed = new Cursor(good, ScriptedLane.CLUSTER, 1);
    changed.places.get(0).lineage++;
    refuses(changed.text(), "another log");
    changed.places.get(0).position = 1_000_000;
    refuses(changed.text(), "beyond the log");
  }

  @Test
  void whatNeitherSiteKeepsIsAnErrorAndNeverSkipped() throws IOException {
    trade(200);
    lane.fill(3);
    lane.expire();
    for (Site site : Site.values()) {
      FakeDisk disk = lane.at(site).archive();
      List<String> volumes =
          disk.list().stream().filter(name -> name.endsWith("entries0.trail1")).toList();
      for (String name : volumes) {
        disk.delete(name);
      }
    }
    refuses("", "beyond what is kept");
    down.add(Site.SOUTH);
    assertThatThrownBy(new Reader("")::read)
        .as("South may have it")
        .isInstanceOf(IOException.class);
  }

  private void refuses(String cursor, String why) {
    assertThatThrownBy(() -> new Reader(cursor).read())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(why);
  }

  private final class Reader implements Selection.Rows {
    final List<List<Object>> rows = new ArrayList<>();
    final List<String> cursors = new ArrayList<>();
    private final OrderStream stream;

    Reader(String after) {
      this(after, ALL);
    }

    Reader(String after, Filter filter) {
      var cluster =
          new OrderStream.Cluster(ScriptedLane.CLUSTER, List.of(live), any -> "S", any -> true);
      stream = new OrderStream(cluster, after, filter, () -> {});
    }

    List<Object> ids() {
      return rows.stream().map(row -> row.get(0)).toList();
    }

    @Override
    public void take(Row row) {
      rows.add(Arrays.asList(row.cells()));
      cursors.add(stream.cursor());
    }

    @Override
    public void takeAdjustment(Adjustment row) {
      rows.add(Arrays.asList(row.cells()));
      cursors.add(stream.cursor());
    }

    Reader read() throws IOException {
      for (int i = 0; i < 50; i++) {
        nowNs += 100_000_000;
        live.fetch(nowNs);
        stream.poll(this, nowNs);
      }
      return this;
    }
  }

  private final class Node implements LiveLane.Source {
    private final Site site;
    private final TailService tail;

    Node(Site site) {
      this.site = site;
      tail = new TailService(lane.log(site));
    }

    @Override
    public TrailMessage.Tail tail(long position) throws IOException {
      requireUp();
      return tail.read(this, position);
    }

    @Override
    public CompletableFuture<TrailMessage.Part> part(Trail.Query query) {
      CompletableFuture<TrailMessage.Part> answer = new CompletableFuture<>();
      try {
        requireUp();
        if (site == silent) {
          unanswered.add(answer);
        } else {
          List<Disk> disks = List.of(lane.at(site).disk(), lane.at(site).archive());
          answer.complete(Audit.trailIn(disks, ScriptedLane.CLUSTER, 0).part(query));
        }
      } catch (IOException failure) {
        answer.completeExceptionally(failure);
      }
      return answer;
    }

    @Override
    public long surveyed() {
      return 0;
    }

    private void requireUp() throws IOException {
      if (down.contains(site)) {
        throw new IOException(site + " is down");
      }
    }
  }
}
