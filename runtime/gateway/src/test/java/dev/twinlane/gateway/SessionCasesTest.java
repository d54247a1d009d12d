package dev.twinlane.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The cases of FIX 4.4's session protocol that an initiator can meet. {@link SessionTest} has those
 * of resends. The gateway sends no Reject, and closes a broken connection without a Logout.
 */
class SessionCasesTest {
  private final Rig rig = Rig.scripted("A");
  private final FakeFixSession venue = rig.session("A");
  private final String id = rig.resting();

  /**
   * A row has a message, how far its number is off, how many numbers it uses, an edit of its text,
   * and what the gateway says. A fill follows, which must count once.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          in turn; 0|; 0; 1; ;
          too high; 0|; 3; 4; ; 2
          too low; 0|; -1; 0; ; A
          a duplicate; 0|43=Y|122=20270115-08:00:00|; -1; 0; ;
          a duplicate that is new; 0|43=Y|122=20270115-08:00:00|; 0; 1; ;
          a duplicate with no first time; 0|43=Y|; 0; 1; ;
          another sender; 0|; 0; 1; 49=VENUE>49=OTHER; A 2
          another target; 0|; 0; 1; 56=A>56=Z; A 2
          a time long past; 0|; 0; 1; 52=2027>52=2026;
          a time that cannot be read; 0|; 0; 1; 52=2027>52=soon;
          an unknown type; ZZ|; 0; 1; ;
          a type that is not used; B|148=News|; 0; 1; ;
          an unknown field; 0|9999=x|; 0; 1; ;
          a field twice; 0|58=a|58=b|; 0; 1; ;
          a field with no value; 0|58=|; 0; 1; ;
          a third party's address; 0|115=THIRD|; 0; 1; ;
          a TestRequest; 1|112=ping|; 0; 1; ; 0
          a TestRequest beyond a gap; 1|112=ping|; 1; 2; ; 0 2
          a Reject of a session's message; 3|45=3|373=5|; 0; 1; ;
          a GapFill; 4|123=Y|36=NEXT|; 0; 5; ;
          a GapFill that is too high; 4|123=Y|36=NEXT|; 2; 5; ; 2
          a GapFill that is a duplicate; 4|43=Y|123=Y|36=NEXT|; -2; 0; ;
          a GapFill that goes back; 4|123=Y|36=1|; 0; 0; ;
          a reset that changes nothing; 4|36=NEXT|; 7; 0; ;
          a reset that goes back; 4|36=1|; 0; 0; ;
          a Logout; 5|; 0; 1; ; 5 A
          """)
  void aMessageCostsNoFill(String name, String text, int off, int uses, String edit, String said) {
    long number = venue.next + off;
    venue.next += uses;
    String[] parts = text.replace("NEXT", "" + venue.next).split("\\|", 2);
    String whole = venue.headed(parts[0], number, parts[1]).text();
    String[] change = (edit == null ? ">" : edit).split(">", 2);
    assertThatItSays(said, new FakeFixMessage(whole.replace(change[0], change[1])).toBytes());
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          a wrong checksum; 58=a>58=b; 2
          a body that is too short; 58=aaa>58=a; A 2
          a body that is too long; 58=a>58=aaa; A 2
          another version; FIX.4.4>FIX.5.3; A 2
          """)
  void norDoesAGarbledOne(String name, String edit, String said) {
    String sound = new String(venue.headed("0", venue.next++, "58=aaa|").toBytes(), ISO_8859_1);
    String[] change = edit.split(">", 2);
    assertThatItSays(said, sound.replace(change[0], change[1]).getBytes(ISO_8859_1));
  }

  @Test
  void anIdleLoginSendsHeartbeatsAndLeavesAVenueThatAnswersNoTestRequest() {
    rig.send("A", "8", "11=" + id + "|150=4|14=0|151=0|");
    rig.command(new GatewayControl.Close(1));
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(venue.heard("0")).hasSize(3);
    venue.heard.clear();
    venue.losing = message -> true;
    rig.await(() -> !venue.connected());
    assertThat(venue.heard("1")).isNotEmpty();
  }

  private void assertThatItSays(String said, byte[] toMessage) {
    venue.heard.clear();
    rig.venue.call(agent -> venue.write(toMessage));
    rig.world.runFor(20 * Rig.MS);
    rig.send("A", "8", "11=" + id + "|17=E1|150=F|32=30|31=99|14=30|151=70|");
    rig.world.runFor(2 * Rig.SECOND);
    assertThat(rig.login("A").stage()).as(rig.login("A").problem()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 30, leaves 70");
    assertThat(venue.heard)
        .filteredOn(one -> "A25".contains(one.type()) || one.get(112).equals("ping"))
        .extracting(FakeFixMessage::type)
        .isEqualTo(said == null ? List.of() : List.of(said.split(" ")));
  }
}
