package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order's login hears its whole story, and another only its fills. Either may be ahead. */
class CopiedFillsTest extends ScriptedOrder {
  private final Queue<String> all = new ArrayDeque<>();
  private final Queue<String> copies = new ArrayDeque<>();
  private final List<Trade> standing = new ArrayList<>();
  private long leaves = 100;

  private record Trade(int id, long quantity) {}

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theBooksEndAsTheVenues(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    accept();
    for (int steps = random.nextInt(3, 9); steps > 0 && leaves > 0; steps--) {
      rig.world.runFor(random.nextInt(2) * Rig.MS);
      trade(random);
    }
    List<String> order = new ArrayList<>();
    int copiesInFour = random.nextInt(1, 5);
    while (!all.isEmpty() || !copies.isEmpty()) {
      boolean copy = all.isEmpty() || (!copies.isEmpty() && random.nextInt(4) < copiesInFour);
      String fields = (copy ? copies : all).remove();
      order.add((copy ? "copy " : "") + fields);
      rig.send(copy ? otherLogin : login, "8", about(id, fields));
    }
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.node(Site.NORTH).alarms()).as("%s", order).isEmpty();
    assertThat(filled(id)).as("%s", order).isEqualTo(total());
    assertThat(story).as("%s", order).last().asString().endsWith("leaves " + leaves);
  }

  @Test
  void aFillThatOnlyTheOtherLoginTellsIsNotMissedBehindALaterTotal() {
    accept();
    rig.send(otherLogin, "8", about(id, "17=1|150=F|32=10|31=99|14=10|151=90|"));
    report(rig.place(Order.Kind.REPLACE, id, 50), "150=5|39=1|14=30|151=30|");
    rig.send(otherLogin, "8", about(id, "17=2|150=F|32=20|31=99|14=30|151=70|"));
    assertThat(story).endsWith("ACCEPTED REPLACE, leaves 30", "FILL 20, leaves 30");
    assertThatTheLoginsGoOn();
  }

  @Test
  @ExpectedToFail(
      value = "T24: a fill that another login holds up for 2 s stops its order's login",
      withExceptions = KnownBug.class)
  void anOrdersLoginWaitsForAFillThatAnotherLoginHoldsUp() {
    accept();
    report(rig.place(Order.Kind.REPLACE, id, 50), "150=5|39=1|14=20|151=30|");
    rig.world.runFor(3 * Rig.SECOND);
    rig.send(otherLogin, "8", about(id, "17=1|150=F|32=20|31=99|14=20|151=80|"));
    assertThat(filled(id)).isEqualTo(20);
    KnownBug.shows("a fill is missing", () -> assertThat(rig.node(Site.NORTH).alarms()).isEmpty());
  }

  /** The first copy of the second fill waits, since only the correction before it explains it. */
  @Test
  void aSecondCopyOfAnEarlierFillDoesNotBringItsOrderBack() {
    accept();
    String first = timed("17=1|150=F|32=84|31=99|14=84|151=16|");
    String correction = timed("17=2|150=G|19=1|32=74|31=99|14=74|151=16|");
    String second = timed("17=3|150=F|32=8|31=99|14=82|151=8|");
    String last = timed("17=4|150=F|32=8|31=99|14=90|151=0|");
    List.of(first, second, last, second).forEach(one -> rig.send(otherLogin, "8", one));
    List.of(first, correction, second, last).forEach(one -> rig.send(login, "8", one));
    assertThat(filled(id)).isEqualTo(90);
    assertThat(rig.node(Site.NORTH).alarms()).isEmpty();
  }

  @Test
  void anOrderThatOnlySeemsToRestAgainEndsOnceTheVenueCallsItFilled() {
    accept();
    report("17=1|150=F|39=2|32=100|31=99|14=100|151=0|");
    report("17=2|150=D|39=1|14=100|151=8|");
    refuse(last(), "39=2|102=0|");
    rig.world.runFor(5 * Rig.SECOND);
    assertThat(rig.status(Site.NORTH).uncancelled()).isEmpty();
  }

  private String timed(String fields) {
    rig.world.runFor(2 * Rig.MS);
    return about(id, fields + "60=" + FixValues.timestampText(rig.timeNs()) + "|");
  }

  private void trade(SplittableRandom random) {
    if (standing.isEmpty() || random.nextInt(5) < 3) {
      long quantity = Math.min(leaves, 10L * random.nextInt(1, 5));
      leaves -= quantity;
      copies.add(tell("150=F|", quantity));
    } else {
      Trade old = standing.remove(random.nextInt(standing.size()));
      long kept = random.nextBoolean() ? 0 : old.quantity * (1 + random.nextInt(3)) / 2;
      leaves += random.nextBoolean() ? 0 : Math.max(0, old.quantity - kept);
      tell((kept == 0 ? "150=H|19=" : "150=G|19=") + old.id + "|", kept);
    }
  }

  private String tell(String kind, long quantity) {
    if (quantity > 0) {
      standing.add(new Trade(all.size(), quantity));
    }
    String fields =
        "17=%d|%s32=%d|31=99|14=%d|151=%d|60=%s|"
            .formatted(
                all.size(), kind, quantity, total(), leaves, FixValues.timestampText(rig.timeNs()));
    all.add(fields);
    return fields;
  }

  private long total() {
    return standing.stream().mapToLong(Trade::quantity).sum();
  }
}
