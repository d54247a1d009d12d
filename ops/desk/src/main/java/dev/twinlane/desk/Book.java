package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One strategy's books at a stocktaking. The desk has room for the rows of only some strategies,
 * and asks the worker again for those of the others.
 *
 * @param worker the endpoint that answered
 * @param kept the whole answer, if there was room. A slow reader must not pin it
 */
record Book(
    String name,
    int lane,
    Valuation valuation,
    String worker,
    SoftReference<@Nullable Inventory> kept) {
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  static Book of(Inventory inventory, String worker, boolean keep) {
    return new Book(
        inventory.name(),
        inventory.lane(),
        inventory.valuation(),
        worker,
        new SoftReference<>(keep ? inventory : null));
  }

  /** Returns the books as they were at the stocktaking, or later. */
  Inventory inventory(Operator operator) throws IOException {
    Inventory known = kept.get();
    if (known != null) {
      return known;
    }
    AdminMessage question = new BooksMessage.GetInventories(valuation.strategy());
    if (operator.ask(worker, AdminMessage.SERVICE, AdminMessage.CODEC, question, PATIENCE)
        instanceof BooksMessage.Inventories page) {
      for (Inventory one : page.inventories()) {
        if (one.valuation().strategy() == valuation.strategy()) {
          return one;
        }
      }
    }
    throw new IOException(worker + " no longer has the books of " + name + "; ask again");
  }
}
