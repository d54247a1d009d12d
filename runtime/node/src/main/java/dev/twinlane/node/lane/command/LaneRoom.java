package dev.twinlane.node.lane.command;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;

/**
 * What a lane can still take, while one command is checked. Every log node holds all of a lane's
 * deployments in memory and in each summary, so their number and size are bounded. Only growth is
 * refused: a change that makes a deployment no larger, such as a pause, always fits.
 */
public final class LaneRoom {
  public static final int MAX_STRATEGIES = 16_384;
  public static final long MAX_BYTES = 16 << 20;

  /** Leaves room for the rest of an entry, whose operator's name is its longest part. */
  static final int MAX_DEPLOYMENT_BYTES = Appender.MAX_BODY_BYTES - 512;

  private static final int HASH_BYTES = 68;

  private int strategies;
  private long bytes;

  public LaneRoom(LaneState state) {
    for (StrategyRecord strategy : state.strategies()) {
      strategies++;
      bytes +=
          strategy.deploymentBytes() + (long) HASH_BYTES * strategy.changes.formerFiles().size();
    }
  }

  /** Makes one from what a log node has told, so that a request can be checked whole. */
  public LaneRoom(DeployMessage.Room taken) {
    strategies = taken.strategies();
    bytes = taken.bytes();
  }

  public DeployMessage.Room taken() {
    return new DeployMessage.Room(strategies, bytes);
  }

  public void add(Deployment deployment) {
    if (++strategies > MAX_STRATEGIES) {
      throw new BadInputException("a lane holds at most " + MAX_STRATEGIES + " strategies");
    }
    grow(deployment, 0);
  }

  public void change(StrategyRecord strategy, Deployment next) {
    grow(next, strategy.deploymentBytes());
  }

  public void grow(Deployment next, int formerBytes) {
    int size = next.toBytes().length;
    if (size <= formerBytes) {
      return;
    }
    bytes += size - formerBytes;
    if (size > MAX_DEPLOYMENT_BYTES) {
      throw new BadInputException(
          "the symbols and parameters of %s take %d bytes, and one strategy's may take %d"
              .formatted(next.name(), size, MAX_DEPLOYMENT_BYTES));
    } else if (bytes > MAX_BYTES) {
      throw new BadInputException(
          "%s does not fit: the symbols and parameters of one lane's strategies may take %d MiB in all"
              .formatted(next.name(), MAX_BYTES >> 20));
    }
  }
}
