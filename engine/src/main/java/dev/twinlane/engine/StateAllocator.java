package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.state.Memory;
import dev.twinlane.wire.Deployment;

/** Hands out the strategy's part of the memory, in the order asked for. */
final class StateAllocator extends Configured implements Setup {
  private final Memory memory;
  private final long firstOffset;
  private final long allowedBytes;
  private long usedBytes;
  private boolean sealed;

  StateAllocator(Deployment deployment, Ledger ledger) {
    super(ledger.subscription);
    memory = ledger.memory;
    firstOffset = Ledger.bytes(deployment);
    allowedBytes = deployment.stateBytes();
  }

  @Override
  public LongArray array(long length) {
    if (sealed) {
      throw new IllegalStateException("state can be declared only in declare()");
    }
    if (length < 0) {
      throw new IllegalArgumentException("state cannot have a negative length");
    }
    if (length > (allowedBytes - usedBytes) / Long.BYTES) {
      throw new BudgetExceeded("more state than the " + allowedBytes + " bytes allowed");
    }
    Region region = new Region(memory, firstOffset + usedBytes, length);
    usedBytes += length * Long.BYTES;
    return region;
  }

  void seal() {
    sealed = true;
  }
}
