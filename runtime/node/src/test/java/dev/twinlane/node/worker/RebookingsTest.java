package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.ManualEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebookingsTest {
  private final WorkerRig rig = new WorkerRig();

  @Test
  void eachAdjustmentIsProposedAsSoonAsTheOneBeforeIsLogged() {
    rig.log.add(new Entry.Rules(Entry.Rules.LATEST, 0));
    rig.fenced(rig.grant());
    rig.tick(1, 0);
    for (int key = 1; key <= 5; key++) {
      var request = new ManualEntry.Request(0, "kim", "why", rig.replica.timeNs(), key, 0);
      rig.log.add(new ManualEntry.Adjust(request, 0, key, 100));
    }
    rig.publish();
    rig.runMs(100);

    List<Long> logged = new ArrayList<>();
    for (int turn = 0; turn < 5; turn++) {
      Rebooked next = rig.rebooked.get(rig.rebooked.size() - 1);
      logged.add(next.lines().get(0).shares());
      rig.log.add(next);
      rig.publish();
    }
    assertThat(logged).containsExactly(1L, 2L, 3L, 4L, 5L);
  }
}
