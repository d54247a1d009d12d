package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.gateway.OrderSettings.Profile;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North's orders go by way of the log to South's login. A commit takes about 10 ms. */
class WithdrawalTest {
  private static final int LATE = 30;

  private final Rig rig = Rig.scripted("A");

  /** With a step, each order runs out while the one before it is being withdrawn. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4 * MS})
  void manyOrdersThatAreTooOldDoNotMakeTheNextTooOld(long stepNs) {
    for (int strategy = 1; strategy <= LATE + 1; strategy++) {
      rig.grant(strategy, Site.NORTH);
    }
    rig.world.runFor(SECOND);
    rig.world.network().delay("north.log", "south.log", 5 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 5 * MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 5 * MS, 0);
    rig.world.runFor(SECOND);

    for (int strategy = 1; strategy <= LATE; strategy++) {
      save(strategy, 4 * MS + (strategy - 1) * stepNs);
    }
    String fresh = FakeLane.text(save(LATE + 1, 100 * MS));
    rig.world.runFor(SECOND);

    assertThat(rig.lane.strategy(1).outbox).as("the first was withdrawn").isEmpty();
    assertThat(rig.lane.strategy(1).isFenced()).as("its epoch lasts").isTrue();
    assertThat(rig.market().consumed).extracting(order -> order.get(11)).contains(fresh);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBacklogAtItsAgeLimitCostsOnlyItsOldestOrders(boolean heldByTheWorker) {
    rig.market().answering = true;
    rig.grant(0, Site.NORTH);
    rig.world.network().delay("north.log", "south.log", 12 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 12 * MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 12 * MS, 0);
    rig.world.runFor(SECOND);
    if (heldByTheWorker) {
      rig.world.node(Names.worker(Site.NORTH, 1)).pauseFor(300 * MS);
    } else {
      rig.node(Site.SOUTH).pauseFor(300 * MS);
    }
    for (int sent = 0; sent < 1000; sent++) {
      save(0, 200 * MS);
      rig.world.runFor(2 * MS);
    }
    assertThat(rig.market().consumed.size()).isGreaterThan(850);
    assertThat(rig.session("A").heard("0").size()).as("wasted numbers").isLessThan(400);
  }

  @Test
  void moreThanTheSocketCanQueueIsWrittenOnOneConnection() {
    Profile bulky = new Profile(List.of("*"), 0, "A".repeat(4000), List.of());
    Rig slow = Rig.scripted(Rig.withProfiles(bulky), "A");
    long orders = ByteStream.MAX_BACKLOG_BYTES / 4000 + 100;
    for (int i = 0; i < orders; i++) {
      slow.save(Order.Kind.NEW, "", 100);
    }
    slow.world.network().hiccup("south.log", Rig.VENUE, 200 * MS);
    slow.await(() -> slow.market().consumed.size() == orders);
    assertThat(slow.session("A").heard("A")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "K105: a FIX venue checks no age, so a delay after the write makes an order late",
      withExceptions = KnownBug.class)
  void anOrderThatIsDelayedOnItsWayDoesNotArriveLate() {
    rig.world.network().hiccup("south.log", Rig.VENUE, 300 * MS);
    save(0, 100 * MS);
    rig.world.runFor(SECOND);
    KnownBug.costs("late orders", rig.market().consumed.size(), 1);
  }

  private Order save(int strategy, long maxAgeNs) {
    return rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
  }

  @Test
  void ordersThatTheSocketHasNotTakenStillExpire() {
    Rig narrow = new Rig(1, "A");
    narrow.world.network().setSocketBytes(4096);
    Rig.scripted(narrow);
    narrow.world.network().hiccup("south.log", Rig.VENUE, 300 * MS);
    for (int i = 0; i < 1000; i++) {
      narrow.lane.save(0, Order.Kind.NEW, 0, 100, narrow.timeNs(), 200 * MS);
    }
    narrow.world.runFor(2 * SECOND);
    assertThat(narrow.market().consumed).hasSizeBetween(1, 100);
  }

  /** South holds the login and follows, and its link takes only a part of a burst of reports. */
  @Test
  void aBurstOfReportsMakesNoOrderLate() {
    Rig two = Rig.scripted("A", "B");
    two.grant(0, Site.SOUTH);
    String id = two.resting();
    two.world.network().setSocketBytes(4096);
    String body = "11=" + id + "|150=I|39=0|14=0|151=100|58=" + "x".repeat(200) + "|";
    two.venue.call(
        venue -> IntStream.range(0, 3000).forEach(i -> venue.session("A").send("8", body)));
    two.world.runFor(20 * MS);
    two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), 400 * MS);
    two.world.runFor(SECOND);
    assertThat(two.market().consumed).hasSize(2);
  }

  /** One of the two logins is the leader's own. */
  @ParameterizedTest
  @ValueSource(strings = {"A", "B"})
  void aBurstThatFillsTheLogsWindowMakesNoOrderLate(String login) {
    Rig two = Rig.scripted("A", "B");
    two.grant(0, Site.SOUTH);
    String id = two.resting();
    String body = "11=" + id + "|150=I|39=0|14=0|151=100|58=" + "x".repeat(200) + "|";
    two.venue.call(
        venue -> IntStream.range(0, 6000).forEach(i -> venue.session(login).send("8", body)));
    two.world.runFor(20 * MS);
    two.lane.save(0, Order.Kind.NEW, 0, 100, two.timeNs(), 100 * MS);
    two.world.runFor(SECOND);
    assertThat(two.market().consumed).hasSize(2);
  }
}
