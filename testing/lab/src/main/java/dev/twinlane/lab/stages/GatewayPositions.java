package dev.twinlane.lab.stages;

import dev.twinlane.gateway.log.LoggedInputs;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.log.Batch;
import dev.twinlane.log.store.History;
import dev.twinlane.wire.Order;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Where each intent first lies in the gateway's log. */
final class GatewayPositions {
  private final Int2ObjectHashMap<Long2LongHashMap> byStrategy = new Int2ObjectHashMap<>();

  /** Reads as much as the disks still hold. */
  GatewayPositions(List<Disk> disks) {
    try {
      for (Batch batch :
          History.readCommitted(disks, History.unbrokenFrom(disks, Long.MAX_VALUE))) {
        LoggedInputs.read(batch, this::add);
      }
    } catch (IOException | UncheckedIOException | BadInputException | MalformedException damaged) {
      // A fault may have harmed the files. No promise rests on them, and later orders get no row.
    }
  }

  /** Returns a position, or {@link Passages#UNKNOWN}. */
  long of(int strategy, long id) {
    Long2LongHashMap positions = byStrategy.get(strategy);
    return positions == null ? Passages.UNKNOWN : positions.get(id);
  }

  private void add(Input input, long position) {
    if (input instanceof Input.Submit submit) {
      Order order = OrderBytes.read(submit.order());
      byStrategy
          .computeIfAbsent(order.strategy, any -> new Long2LongHashMap(Passages.UNKNOWN))
          .putIfAbsent(order.id, position);
    }
  }
}
