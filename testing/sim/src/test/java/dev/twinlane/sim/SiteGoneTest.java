package dev.twinlane.sim;

import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.Trouble;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator gives up the wrong site. */
class SiteGoneTest {
  @Test
  void leaderWhoseDiskHasStalledDoesNotGiveUpTheSoundSite() {
    Script script = new Script(Setting.northTrades(1));
    script.network.cut(Names.EXCHANGE, Script.NORTH_LOG); // So South leads on.
    script.runMs(1000);
    script.node(SOUTH_LOG).stallDisk(true);
    script.runMs(700);
    assertThat(script.lane(SOUTH_LOG).member().has(Trouble.Kind.DISK_STALLED)).isTrue();

    byte[] order = Entry.CODEC.toBytes(new Entry.SiteGone(Site.NORTH));
    script.ask(script.firstLane(SOUTH_LOG).name(), new AdminMessage.Command(List.of(order)));
    script.runMs(500);

    assertThat(script.count("entry SiteGone")).isZero();
  }
}
