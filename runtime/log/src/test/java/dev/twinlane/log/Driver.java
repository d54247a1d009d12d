package dev.twinlane.log;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.log.frame.Packing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A site's owner: appends while it leads, and checks all that it reads against the ledger. */
final class Driver implements Agent, ReplicatedLog.Owner {
  final ReplicatedLog log;
  final List<String> forwarded = new ArrayList<>();
  final List<Long> expiredPositions = new ArrayList<>();
  final SharedInput input = new SharedInput();
  long position;

  final Environment environment;
  private final Cluster cluster;
  private final Ledger ledger;
  private final String life;
  private LogReader reader;
  private long hash;
  private long appendAtNs;
  private long trimmedAt;
  private long lastCommit;

  Driver(Environment environment, Cluster cluster, Site site, int lane) {
    this.environment = environment;
    this.cluster = cluster;
    this.ledger = cluster.ledgers.get(lane);
    this.life = site.label() + "#" + cluster.node(site).lives();
    this.log = Logs.open(environment, cluster.config, site, lane, this);
  }

  void append(int bytes) {
    byte[] payload = SharedInput.payload((int) environment.random().nextLong(), bytes);
    log.append(new UnsafeBuffer(payload), 0, bytes, 1 + bytes % 5);
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = log.poll(nowNs);
    if (log.commitPosition() < lastCommit) {
      throw new AssertionError(life + "'s commit position fell");
    }
    lastCommit = log.commitPosition();
    if (log.serving()) {
      read();
    }
    if (log.leading()) {
      ledger.leads(life, log.term());
      if (cluster.appendGapNs > 0 && log.hasRoom()) {
        if (nowNs >= appendAtNs) {
          boolean huge = cluster.hugeBatches && environment.random().nextInt(200) == 0;
          append(environment.random().nextInt(huge ? 50_000 : 600));
          appendAtNs = nowNs + environment.random().nextLong(2 * cluster.appendGapNs);
        }
        dueNs = Math.min(dueNs, appendAtNs);
      }
    }
    return dueNs;
  }

  private void read() {
    if (reader == null || reader.trimmed()) {
      if (log.summary().length > 0) {
        ByteBuffer summary = ByteBuffer.wrap(log.summary());
        position = summary.getLong();
        hash = summary.getLong();
        ledger.committed(life, position, hash);
      }
      if (position + 1 < log.firstPosition()) {
        throw new AssertionError(life + "'s summary does not cover its trimmed log");
      }
      reader = log.reader(position + 1);
    }
    for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
      if (batch.firstPosition() != position + 1 || batch.lastPosition() > log.commitPosition()) {
        throw new AssertionError(
            life + " read position " + batch.firstPosition() + " after " + position);
      }
      position = batch.lastPosition();
      hash = Ledger.extend(hash, batch);
      ledger.committed(life, position, hash);
    }
    if (cluster.keptPositions > 0 && position > trimmedAt + cluster.keptPositions / 2) {
      trimmedAt = position;
      log.trim(
          position - cluster.keptPositions,
          ByteBuffer.allocate(cluster.summaryBytes).putLong(position).putLong(hash).array());
    }
  }

  @Override
  public Packing packing() {
    return input;
  }

  @Override
  public void onForwarded(DirectBuffer buffer, int offset, int length) {
    forwarded.add(buffer.getStringWithoutLengthAscii(offset, length));
  }

  @Override
  public void beforeExpiry(long first, long last, Iterable<Batch> batches) {
    for (Batch batch : batches) {
      for (long p = batch.firstPosition(); p <= batch.lastPosition(); p++) {
        expiredPositions.add(p);
      }
    }
  }
}
