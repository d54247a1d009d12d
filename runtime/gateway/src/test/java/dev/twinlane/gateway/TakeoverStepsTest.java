package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Order;
import org.junit.jupiter.api.Test;

/** What a holder may write, and conclude, only once the log or the venue has done its part. */
class TakeoverStepsTest {
  private final Rig rig = Rig.scripted("A");
  private final FakeFixSession venue = rig.session("A");

  @Test
  void noGapFillIsWrittenBeforeTheCutIsCommitted() {
    int fills = venue.heard("4").size();
    awaitNextLogon();
    rig.world.network().cut("north.log", "south.log");
    rig.world.network().cut("north.log", Names.WITNESS);
    rig.world.network().cut("south.log", Names.WITNESS);
    rig.world.runFor(200 * MS);
    assertThat(venue.heard("4")).as("GapFills").hasSize(fills);
  }

  @Test
  void aLoginOpensOnlyOnceWhatPrecedesItsEchoIsRead() {
    String id = rig.resting();
    venue.losing = message -> message.type().equals("8");
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=100|31=100.01|14=100|151=0|");
    int questions = venue.heard("1").size();
    awaitNextLogon();
    rig.await(() -> venue.heard("1").size() > questions);
    rig.world.runFor(200 * MS);
    assertThat(rig.login("A").stage()).as("with a report unread").isNotEqualTo(LoginStage.OPEN);
  }

  @Test
  void aHeartbeatTakesItsNumberFromTheLog() {
    rig.send("A", "1", "112=there|");
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(20 * MS);
    assertThat(venue.heard)
        .filteredOn(message -> !message.type().equals("4"))
        .extracting(FakeFixMessage::number)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSuccessorBooksNothingThatTheLogHas() {
    String id = rig.resting();
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=40|31=100.01|14=40|151=60|");
    awaitNextLogon();
    rig.awaitLogins();
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 40, leaves 60");
  }

  private void awaitNextLogon() {
    int logons = venue.heard("A").size();
    rig.venue.call(agent -> venue.disconnect());
    rig.world.runUntil(() -> venue.heard("A").size() > logons, 5 * SECOND);
  }
}
