package dev.twinlane.gateway.state.report;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.gateway.state.fill.Differences;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.gateway.state.fill.KeptCopies.Copy;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges each logged copy until it is settled: the books have it, it is booked, or an alert names
 * it. A copy is logged behind the order that it concerns, so no order is unknown here for being too
 * new. A trade counts as lacking only once its order's login has been read well past it.
 */
public final class CopyJudge {
  /** An order login may send a report so much later than a drop copy does. */
  private static final long LEAD_NS = 5_000_000_000L;

  private final GatewayState state;
  private final Book book;
  private final Answers answers;
  private final Effects effects;
  private final Copies books;

  public CopyJudge(GatewayState state, Book book, Answers answers, Effects effects) {
    this.state = state;
    this.book = book;
    this.answers = answers;
    this.effects = effects;
    books = state.copies();
  }

  void onCopy(Login login, Execution news) {
    KeptCopies kept = state.keptCopies(login.venue());
    Copy copy = new Copy(login.name(), news, state.timeNs());
    if (!books.isOurs(news) && book.find(login, news) == null) {
      if (news.isTrade() && !books.mayBeAnOldOwnFill(login, news)) {
        name(login, news, Differences.Kind.STRANGERS);
      }
    } else if (books.mayBeForgotten(login, news) || settles(copy, kept, true)) {
      return;
    } else if (!kept.isFull()) {
      kept.keep(copy, isLacking(copy, kept));
    } else if (news.isTrade()) {
      name(login, news, Differences.Kind.UNCHECKED);
    }
  }

  public void onPulse() {
    for (int venue = 0; venue < state.venues().size(); venue++) {
      KeptCopies kept = state.keptCopies(venue);
      if (kept.isDueForReview(state.timeNs())) {
        review(kept);
      }
    }
  }

  private void review(KeptCopies kept) {
    Set<String> withAKeptFill = new HashSet<>();
    for (Copy copy : kept.takeForReview(state.timeNs())) {
      LiveOrder order = books.orderOf(state.login(copy.login()), copy.news());
      String key =
          copy.login() + " " + (order == null ? copy.news().clientOrderId() : order.ids.get(0));
      if (!settles(copy, kept, withAKeptFill.contains(key))) {
        kept.keep(copy, isLacking(copy, kept));
        if (copy.news().kind() == Execution.Kind.FILL) {
          withAKeptFill.add(key);
        }
      }
    }
    kept.removeStandIns(
        one -> isReadPast(state.login(one.fill().login()), one.sinceNs() + LEAD_NS));
    kept.differences.review(
        state.timeNs(),
        one -> books.isBooked(state.login(one.login()), one.trade()),
        effects::onAlarm);
  }

  private boolean isLacking(Copy copy, KeptCopies kept) {
    return !kept.areToldBy(state.login(copy.login()))
        || (copy.news().takesAFillBack() && kept.trusted.contains(copy.login()));
  }

  /**
   * Deals with a copy if the log allows that by now, and returns whether it has.
   *
   * @param mayFollowAKeptFill whether the books may lack an earlier fill of its order
   */
  private boolean settles(Copy copy, KeptCopies kept, boolean mayFollowAKeptFill) {
    Login login = state.login(copy.login());
    Execution news = copy.news();
    LiveOrder order = book.find(login, news);
    boolean isOverdue = isReadPast(login.venue(), order, copy.sinceNs() + LEAD_NS);
    if (!kept.areToldBy(login)) {
      return answers.trades.settlesDoubted(login, order, news, isOverdue);
    } else if (books.addsNothing(login, news)) {
      if (books.showsTheSameIds(login, news)) {
        kept.trusted.add(login.name());
      }
      return true;
    }
    boolean isBelieved = !news.isTrade() || kept.trusted.contains(login.name());
    if (isBelieved && news.takesAFillBack()) {
      // A bust has only an ExecID to name its fill by, so a match by chance is not enough.
      boolean isDue = isOverdue || (!mayFollowAKeptFill && isDue(login, order, copy));
      if (isDue && !kept.differences.putExecIdsInDoubt()) {
        answers.trades.readCopiedBust(login, news);
        return true;
      }
    } else if (isBelieved
        && order != null
        && order.login.standing.isLost()
        && Copies.mayFollow(order, news)) {
      answers.readCopy(login, order, news);
      return true;
    }
    if (isOverdue && news.isTrade() && !books.mayBeForgotten(login, news)) {
      name(login, news, Differences.Kind.LACKING);
      if (news.kind() == Execution.Kind.FILL) {
        kept.trusted.remove(login.name());
      }
    }
    return isOverdue;
  }

  /**
   * Returns whether a bust can be booked without waiting any longer for its order's login. Some
   * venues never tell it there.
   */
  private boolean isDue(Login login, @Nullable LiveOrder order, Copy bust) {
    BookedFill fill = books.lastFormOfItsFill(login, bust.news());
    if (order == null) {
      return fill != null || book.executions.anyForgottenUpToNs() != 0;
    }
    return fill != null
        && (isReadPast(order.login, bust.sinceNs())
            || (order.login.standing.isLost() && Totals.follows(order, fill, bust.news())));
  }

  /** A forgotten order may have been on any login. */
  private boolean isReadPast(int venue, @Nullable LiveOrder order, long timeNs) {
    return order != null
        ? isReadPast(order.login, timeNs)
        : state.loginsAt(venue).stream()
            .allMatch(
                login -> state.keptCopies(venue).areToldBy(login) || isReadPast(login, timeNs));
  }

  /**
   * Returns whether the log has all that a login will ever tell of the time up to one. A request
   * that is overdue shows no delay of its reports, since a venue may keep one pending for hours.
   */
  private boolean isReadPast(Login login, long timeNs) {
    return login.isNeeded(state.feed())
        ? login.holding().isOpen()
            && !login.hearing.isStalled(state.timeNs())
            && (login.hearing.readUpToNs() > timeNs
                || login.hearing.heardUpToNs() > timeNs + Answers.OVERDUE_NS)
        : state.timeNs() > timeNs;
  }

  private void name(Login login, Execution trade, Differences.Kind kind) {
    state.keptCopies(login.venue()).differences.add(login.name(), trade, kind, state.timeNs());
  }
}
