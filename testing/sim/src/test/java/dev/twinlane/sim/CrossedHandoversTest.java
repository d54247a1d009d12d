package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader logs no handover that would leave emitters with nowhere to go. */
class CrossedHandoversTest {
  private final Script script = new Script(Setting.northTrades(1));

  @Test
  void oneIsRefusedUntilItsTwinsIsUndone() {
    script.command(new Entry.Handover(Site.NORTH, 1, true));
    assertThat(refusalToHandSouthOver()).contains("north.worker1 is handed over");

    script.command(new Entry.Handover(Site.NORTH, 1, false));
    assertThat(refusalToHandSouthOver()).isEmpty();
  }

  @Test
  void oneIsRefusedWhileItsTwinIsInMaintenance() {
    script.command(new Entry.Maintenance(Site.NORTH, 1, true, "ann"));
    assertThat(refusalToHandSouthOver()).contains("nowhere to go");
  }

  private String refusalToHandSouthOver() {
    byte[] entry = Entry.CODEC.toBytes(new Entry.Handover(Site.SOUTH, 0, true));
    AdminMessage answer = script.ask("south.log/0", new AdminMessage.Command(List.of(entry)));
    return ((AdminMessage.Answer) answer).refusal();
  }
}
