package dev.twinlane.sim.check;

import static dev.twinlane.sim.Events.violation;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.Batch;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.store.History;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.sim.Events;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;

/** One lane has one leader a term and one committed history, which no later leader lacks. */
public final class LogCheck {
  private final int lane;
  private final Events events;
  private final LogFacts facts;
  private final Map<String, Member> members = new HashMap<>();
  private final TreeMap<Long, String> leaders = new TreeMap<>();
  private final Long2LongHashMap checksums = new Long2LongHashMap(-1);
  private final CRC32C crc = new CRC32C();
  private final OwedHistory owed = new OwedHistory();
  private byte[] payload = new byte[0];
  private long seenPosition;

  LogCheck(int lane, Events events, LogFacts facts) {
    this.lane = lane;
    this.events = events;
    this.facts = facts;
  }

  /** Returns the hooks for a new life of one site's member. */
  public LaneHooks hooks(String endpoint) {
    return new LaneHooks() {
      @Override
      public void onOpen(ReplicatedLog log) {
        members.put(endpoint, new Member(log));
      }

      @Override
      public void onCommitted(Batch batch) {
        compare(endpoint, batch);
      }
    };
  }

  /** Looks at a member between two of its rounds. */
  void inspect(String endpoint) {
    Member member = members.get(endpoint);
    if (member == null) {
      return; // Its node has yet to be given the lane.
    }
    ReplicatedLog log = member.log;
    if (log.commitPosition() < member.commitPosition) {
      throw violation(endpoint, "lowered its commit position from", member.commitPosition);
    }
    if (log.firstPosition() > member.commitPosition + 1) {
      owed.onSkip(Names.siteOf(endpoint).orElseThrow(), log.firstPosition() - 1);
    }
    member.commitPosition = log.commitPosition();
    if (log.serving() && !member.served) {
      member.served = true;
      member.firstPosition = log.firstPosition();
      events.log(endpoint, "log recovered", "term", log.term(), "last", log.lastPosition());
    }
    if (member.served && log.firstPosition() > member.firstPosition) {
      member.firstPosition = log.firstPosition();
      events.log(endpoint, "log trimmed", "below", log.firstPosition());
    }
    if (log.leading() && log.term() != member.ledTerm) {
      member.ledTerm = log.term();
      elected(endpoint, log);
    }
  }

  /** A site's data disk is lost or damaged now, or the log is no longer kept for it. */
  public void onLoss(Site site, boolean withArchive) {
    owed.onLoss(site, seenPosition, withArchive);
  }

  /** A site's archive is short of room, fails or rots. */
  public void onArchiveAils(Site site) {
    owed.onArchiveAils(site);
  }

  /** At the end: the sites' files, archives included, give back all history that either kept. */
  public void readBack(World world) {
    List<Disk> disks = new ArrayList<>();
    long position = 0;
    for (Site site : Site.values()) {
      String endpoint = Names.endpoint(Names.logNode(site), lane);
      FakeNode node = world.node(Names.logNode(site));
      if (disks.isEmpty()) {
        position = Objects.requireNonNull(members.get(endpoint)).log.commitPosition();
      }
      disks.add(node.data().directory(endpoint));
      disks.add(node.archive().directory(endpoint));
    }
    long after = owed.after();
    if (after < position) {
      History.read(disks, after + 1, position).forEach(batch -> compare("the files", batch));
      events.count(after == 0 ? "history read back from files" : "later history read back");
    }
  }

  private void elected(String endpoint, ReplicatedLog log) {
    String earlier = leaders.put(log.term(), endpoint);
    if (earlier != null) {
      throw violation(endpoint, "leads term", log.term(), "which", earlier, "has led");
    }
    if (leaders.lastKey() == log.term() && log.lastPosition() < seenPosition) {
      throw violation("P1:", endpoint, "leads without the committed position", seenPosition);
    }
    events.log(endpoint, "election", "term", log.term(), "last", log.lastPosition());
    events.reach(Events.Moment.ELECTION, endpoint);
  }

  private void compare(String endpoint, Batch batch) {
    if (payload.length < batch.length()) {
      payload = new byte[2 * batch.length()];
    }
    batch.buffer().getBytes(batch.offset(), payload, 0, batch.length());
    crc.reset();
    crc.update(payload, 0, batch.length());
    long checksum = (batch.lastPosition() - batch.firstPosition()) << 32 | crc.getValue();
    if (batch.firstPosition() == seenPosition + 1) {
      seenPosition = batch.lastPosition();
      checksums.put(batch.firstPosition(), checksum);
      facts.read(lane, endpoint, batch);
    } else if (checksums.get(batch.firstPosition()) != checksum) {
      throw violation("P1:", endpoint, "has another history at", batch.firstPosition());
    }
  }

  private static final class Member {
    final ReplicatedLog log;
    long commitPosition;
    long firstPosition;
    long ledTerm;
    boolean served;

    Member(ReplicatedLog log) {
      this.log = log;
    }
  }
}
