package dev.twinlane.admin.audit;

import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Disk;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is answered while South is behind, and North refuses questions. */
class StaleSiteTest extends AuditFixture {
  private final List<String> all = new ArrayList<>();
  private long southAt;
  private long northAt;

  @BeforeEach
  void leaveSouthBehind() {
    all.addAll(trade(5));
    southAt = lane.add(new Entry.Checkpoint());
    lane.settle();
    lane.at(SOUTH).node().powerLoss();
    all.addAll(trade(5));
    northAt = lane.add(new Entry.Checkpoint());
    lane.settle();
  }

  @Test
  void anExportFailsRatherThanEndWhereTheStaleSiteDoes() {
    assertThatThrownBy(() -> rows(audit(Integer.MAX_VALUE, 0), everything()))
        .hasMessageContaining("INCOMPLETE")
        .hasMessageContaining("to " + northAt);
  }

  @Test
  void anOrderThatTheStaleSiteLacksIsNotCalledUnknown() {
    assertThatThrownBy(() -> audit(Integer.MAX_VALUE, 0).explain(OrderIds.parse(all.get(9))))
        .isNotInstanceOf(UnknownOrderException.class)
        .hasMessageContaining("INCOMPLETE")
        .hasMessageContaining("too many searches");
  }

  @Test
  void aLeaderThatWasBusyIsAskedAgain() throws IOException {
    assertThat(rows(audit(1, 0), everything())).map(row -> row.get("order_id")).isEqualTo(all);
  }

  @Test
  void theStaleSiteIsNotNeeded() throws IOException {
    assertThat(rows(audit(0, Integer.MAX_VALUE), everything())).hasSameSizeAs(all);
  }

  private Audit audit(int northRefuses, int southRefuses) {
    List<Disk> south = List.of(lane.at(SOUTH).disk(), lane.at(SOUTH).archive());
    List<Trail> sites =
        List.of(
            new Node(List.of(data, archive), northAt, northRefuses),
            new Node(south, southAt, southRefuses));
    return new Audit(ScriptedLane.CLUSTER, Map.of(0, sites), symbol -> "S" + symbol);
  }

  private static final class Node implements SurveyedTrail {
    private final Trail files;
    private final long committed;
    private int refusals;

    Node(List<Disk> disks, long committed, int refusals) {
      files = new StoredTrail(disks, ScriptedLane.CLUSTER, 0);
      this.committed = committed;
      this.refusals = refusals;
    }

    @Override
    public long committed() {
      return committed;
    }

    @Override
    public synchronized Facts about(int strategy, long id) throws IOException {
      return willing().about(strategy, id);
    }

    @Override
    public synchronized TrailMessage.Part part(Query query) throws IOException {
      return willing().part(query);
    }

    private Trail willing() throws IOException {
      if (refusals-- > 0) {
        throw new IOException("it has too many searches waiting");
      }
      return files;
    }
  }
}
