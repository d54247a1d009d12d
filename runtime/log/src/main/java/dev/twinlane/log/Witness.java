package dev.twinlane.log;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.log.frame.SuppliedInput;
import dev.twinlane.log.store.DiskReserve;
import dev.twinlane.log.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The third member of every lane, at the endpoint {@code witness}. */
public final class Witness implements Agent {
  /** The witness serves only the odd pull, so it keeps little in memory. */
  private static final int MEMORY_BYTES = 16 << 20;

  /** Appends stop this far short of the quota, since one frame may already be on its way in. */
  private static final long MAX_MARGIN_BYTES = 4 << 20;

  private final Environment environment;
  private final long configuredBytes;

  /** The quota if nothing else were on the disk. */
  private final long mostQuotaBytes;

  private final List<Member> lanes = new ArrayList<>();
  private final TieBreak tieBreak;
  private final Function<String, SuppliedInput> inputs;
  private Usage reported = Usage.LOW;

  /** Makes one that is supplied no input. */
  public Witness(Environment environment, LogConfig config) {
    this(environment, config, logNode -> SuppliedInput.NONE);
  }

  /** {@code inputs} gives what each log node supplies, by the node's name. */
  public Witness(
      Environment environment, LogConfig config, Function<String, SuppliedInput> inputs) {
    this.inputs = inputs;
    this.environment = environment;
    this.configuredBytes = config.witnessQuotaBytes();
    int count = config.preferredLeaders().size();
    try {
      // Space comes back a segment at a time, so segments are small beside the quota.
      long diskBytes = environment.disk().space().totalBytes();
      // A disk can grow later, and segments of less than a block would then waste most of it.
      long mostBytes =
          Math.min(configuredBytes, Math.max(diskBytes, 8L * count * Disk.BLOCK_BYTES));
      mostQuotaBytes = Math.min(configuredBytes, diskBytes - DiskReserve.bytesOf(diskBytes));
      long eighthBytes = Math.max(1, mostBytes / (8L * count));
      int segmentBytes = (int) Math.min(config.segmentBytes(), eighthBytes);
      int memoryBytes = Math.min(config.memoryBytes(), MEMORY_BYTES);
      Limits limits = new Limits(config.failureTimeoutNs(), segmentBytes, memoryBytes, count);
      tieBreak = new TieBreak(environment, limits.timeoutNs, lanes);
      MemberRole role = new WitnessRole();
      for (int lane : config.logs()) {
        LogStore store = new LogStore(environment, limits, lane, null);
        lanes.add(new Member(environment, config, lane, null, role, store));
      }
      tieBreak.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = Long.MAX_VALUE;
    long quotaBytes = quotaBytes();
    for (int i = 0; i < lanes.size(); i++) {
      lanes.get(i).witnessShare.tell(mostQuotaBytes, quotaBytes);
      drop(lanes.get(i).store);
      dueNs = Math.min(dueNs, lanes.get(i).poll(nowNs));
    }
    boolean news = tieBreak.poll(nowNs);
    Usage usage = usage();
    if (usage.compareTo(reported) > 0) {
      environment.alarm(describe(usage));
    }
    reported = usage;
    return news ? nowNs : dueNs;
  }

  /** Returns how much a witness with this quota stores before it refuses appends. */
  private static long capacityBytes(long quotaBytes) {
    return quotaBytes - Math.min(quotaBytes / 8, MAX_MARGIN_BYTES);
  }

  /** Returns the most that it may store now: what its disk has room for, unless less is set. */
  private long quotaBytes() {
    long roomBytes = Long.MAX_VALUE;
    for (int i = 0; i < lanes.size(); i++) {
      roomBytes = Math.min(roomBytes, lanes.get(i).store.reserve.roomBytes());
    }
    return Math.min(configuredBytes, storedBytes() + roomBytes);
  }

  /** Returns each lane's status. */
  public List<MemberStatus> status() {
    List<Trouble> troubles = new ArrayList<>();
    Usage usage = usage();
    if (usage != Usage.LOW) {
      Trouble.Kind full = missesSite() ? Trouble.Kind.QUOTA_REACHED : Trouble.Kind.DISK_FULL;
      Trouble.Kind kind = usage == Usage.FULL ? full : Trouble.Kind.QUOTA_HALF_USED;
      troubles.add(Trouble.of(kind, describe(usage)));
    }
    Site chosen = tieBreak.chosen();
    if (chosen != null) {
      troubles.add(
          Trouble.of(Trouble.Kind.TIE_BROKEN, "the tie-break has chosen " + chosen.label()));
    }
    return lanes.stream().map(lane -> MemberStatus.of(lane, troubles)).toList();
  }

  /** See {@link ReplicatedLog#vouch}. */
  public String vouch(boolean moved) {
    for (Member lane : lanes) {
      String refusal = lane.recovery.vouchRefusal(moved);
      if (!refusal.isEmpty()) {
        return "lane " + lane.lane + ": " + refusal;
      }
    }
    lanes.forEach(lane -> lane.recovery.vouch());
    return "";
  }

  /** Drops what both sites hold. */
  private void drop(LogStore store) {
    while (store.archive.oldestMayGo(Long.MAX_VALUE)) {
      store.archive.removeOldest();
    }
    if (reported != Usage.LOW && store.floor() == store.last() && store.bytes() > 0) {
      store.restartAfter(store.last(), store.lastTerm());
    }
  }

  private long storedBytes() {
    long bytes = 0;
    for (int i = 0; i < lanes.size(); i++) {
      bytes += lanes.get(i).store.bytes();
    }
    return bytes;
  }

  private Usage usage() {
    long bytes = storedBytes();
    long quotaBytes = quotaBytes();
    if (bytes >= capacityBytes(quotaBytes)) {
      return Usage.FULL;
    }
    return bytes >= quotaBytes / 2 ? Usage.HIGH : Usage.LOW;
  }

  private String describe(Usage usage) {
    long quotaBytes = quotaBytes();
    return (usage == Usage.FULL
            ? "the witness is at its quota of " + quotaBytes + " bytes and refuses appends"
            : "the witness has used over half of its quota of " + quotaBytes + " bytes")
        + (missesSite()
            ? "; bring the missing site back, or declare it gone"
            : "; no site is missing, so give it more room, or let a site that is behind catch up");
  }

  private boolean missesSite() {
    return lanes.stream().flatMap(lane -> Stream.of(lane.peers)).anyMatch(Peer::absent);
  }

  private enum Usage {
    LOW,
    HIGH,
    FULL
  }

  private final class WitnessRole implements MemberRole {
    @Override
    public @Nullable Site chosen() {
      return tieBreak.favoured();
    }

    @Override
    public SuppliedInput inputFrom(String logNode) {
      return inputs.apply(logNode);
    }

    @Override
    public boolean atQuota() {
      return usage() == Usage.FULL;
    }

    @Override
    public boolean filling() {
      return reported != Usage.LOW;
    }

    @Override
    public long quotaRoomBytes() {
      return Math.max(0, capacityBytes(quotaBytes()) - storedBytes());
    }
  }
}
