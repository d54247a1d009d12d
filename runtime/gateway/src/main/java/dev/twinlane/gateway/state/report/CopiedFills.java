package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.FillFinder;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.gateway.state.fill.KeptCopies.StandIn;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows a fill that a copy has booked by its place in its order, until an order login tells it. So
 * it counts once even if the drop copy's ExecIDs only seemed to be those of the order logins.
 */
final class CopiedFills {
  /** FIX ends each field with this, so no ExecID has it. */
  private static final String SET_ASIDE = "\u0001";

  private final GatewayState state;
  private final Book book;

  CopiedFills(GatewayState state, Book book) {
    this.state = state;
    this.book = book;
  }

  void onBooked(Login dropCopy, Execution copy, BookedFill fill) {
    state
        .keptCopies(dropCopy.venue())
        .add(
            new StandIn(
                dropCopy.name(),
                copy.clientOrderId(),
                copy.filledQuantity(),
                fill,
                state.timeNs()));
  }

  /** Makes a fill that an order login tells a repeat of the one that stands in for it, if any. */
  void onTold(Login login, @Nullable LiveOrder order, Execution news) {
    KeptCopies kept = state.keptCopies(login.venue());
    List<StandIn> all = kept.standInsOf(news.clientOrderId());
    String id = news.details().executionId();
    if (all.isEmpty() || id.isEmpty()) {
      return;
    }
    StandIn namesake =
        all.stream().filter(one -> one.fill().id().equals(id)).findFirst().orElse(null);
    if (namesake != null && namesake.standsFor(news)) {
      kept.remove(namesake);
      return;
    }
    StandIn standIn = all.stream().filter(one -> one.standsFor(news)).findFirst().orElse(null);
    if (standIn == null
        || (namesake == null && new FillFinder(state, book, login, order, news).isRecentRepeat())) {
      return;
    } else if (namesake != null) {
      BookedFill aside = namesake.fill().withId(id + SET_ASIDE);
      rename(order, namesake.fill(), aside);
      all.set(all.indexOf(namesake), namesake.with(aside));
    }
    BookedFill copied = standIn.fill();
    rename(order, copied, BookedFill.of(copied.login(), copied.order(), news));
    kept.remove(standIn);
    kept.trusted.remove(standIn.dropCopy());
  }

  private void rename(@Nullable LiveOrder order, BookedFill copied, BookedFill renamed) {
    book.executions.rename(copied, renamed);
    if (order != null && order.copiedId.equals(copied.id())) {
      order.copiedId = renamed.id();
    }
  }
}
