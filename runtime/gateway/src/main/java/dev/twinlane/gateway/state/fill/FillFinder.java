package dev.twinlane.gateway.state.fill;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.CrossCancels;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.wire.Order;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the booked fills that one report can mean. A fill is known by its venue, its order and its
 * execution ID, on whichever login it is heard. An order lasts a day, so that tells the days apart.
 */
public final class FillFinder {
  /** Two logins' copies of a report may bear times that differ by this. */
  private static final long SLACK_NS = 1_000_000_000L;

  /** See {@link Router#nextOwnId}. */
  private static final Pattern OWN_ID = Pattern.compile("X([0-9a-z]{8})[0-9a-z]{1,10}");

  private static final Pattern OWN_OR_CROSS_ID = Pattern.compile("X?" + OWN_ID.pattern());

  private final GatewayState state;
  private final Book book;
  private final Executions executions;
  private final Login login;
  private final Execution news;

  /** The report's order, unless the books have forgotten it. */
  private final @Nullable Order root;

  /**
   * A fill, or that there is none.
   *
   * @param isSure false while the disks may show otherwise
   */
  public record Finding(@Nullable BookedFill fill, boolean isSure) {}

  public FillFinder(
      GatewayState state, Book book, Login login, @Nullable LiveOrder order, Execution news) {
    this.state = state;
    this.book = book;
    this.login = login;
    this.news = news;
    executions = book.executions;
    root = order == null || order.recalled ? null : order.root;
  }

  /** Matches an ID of the gateway's own making. */
  public static Matcher ownId(String id, int version) {
    return (version >= CrossCancels.CHAINED_FROM ? OWN_OR_CROSS_ID : OWN_ID).matcher(id);
  }

  /** Returns whether memory has the fill that this one repeats. */
  public boolean isRecentRepeat() {
    return inMemory(news.details().executionId(), this::isRepeated) != null;
  }

  /** Returns the fill in memory that an ID names for this report. It changes nothing. */
  public @Nullable BookedFill recent(String id) {
    return inMemory(id, fill -> true);
  }

  /** Returns whether an earlier copy of this fill may have left memory. */
  public boolean mayBeForgotten() {
    long upToNs = executions.anyForgottenUpToNs();
    return upToNs != 0
        && (news.resent()
            || (root == null && !news.facts().timed())
            || news.timeNs() <= upToNs + (root == null ? SLACK_NS : 0));
  }

  /** Looks on the disks for the fill that this one repeats. */
  public Finding olderRepeat() {
    FillSearch search = executions.search(sought(news.details().executionId()));
    BookedFill fill = best(search.found().stream(), this::isRepeated);
    long unsearchedUpToNs = search.searched().earlierUpToNs();
    boolean dated = search.begun() && (news.facts().timed() || !news.resent());
    return new Finding(
        fill, fill != null || unsearchedUpToNs == 0 || (dated && news.timeNs() > unsearchedUpToNs));
  }

  /** Looks for the fill that a bust names, or with {@code corrected} for that one's correction. */
  public Finding named(String id, @Nullable BookedFill corrected) {
    Predicate<BookedFill> fits = fill -> corrected == null || fill.isOf(corrected.order());
    BookedFill fill = inMemory(id, fits);
    if (fill != null || id.isEmpty() || executions.anyForgottenUpToNs() == 0) {
      return new Finding(fill, true);
    }
    FillSearch search = executions.search(sought(id));
    long unsearchedUpToNs = search.searched().earlierUpToNs();
    fill = best(search.found().stream(), fits);
    if (fill == null || fill.timeNs() > unsearchedUpToNs) {
      return new Finding(fill, fill != null || unsearchedUpToNs == 0);
    }
    boolean isTheOne = root != null || bearsItsId(fill) || !contradictsVenueId(fill);
    return new Finding(fill, isTheOne && (!fill.stands() || !executions.mayHaveAmended(fill)));
  }

  private FillSearch.Sought sought(String id) {
    return root != null
        ? new FillSearch.Sought(id, root.strategy, root.id)
        : book.sentId(news)
            .map(sent -> new FillSearch.Sought(id, sent.strategy(), sent.id()))
            .orElseGet(() -> new FillSearch.Sought(id, -1, 0));
  }

  private @Nullable BookedFill inMemory(String id, Predicate<BookedFill> fits) {
    return best(executions.withId(id).filter(sought(id)::covers), fits);
  }

  /** A forgotten order may go by the ID of a replace, and is then the last one before that ID. */
  private @Nullable BookedFill best(Stream<BookedFill> fills, Predicate<BookedFill> fits) {
    return fills
        .filter(fill -> state.login(fill.login()).venue() == login.venue())
        .filter(fill -> root != null ? fill.isOf(root) : mayBeOfItsOrder(fill))
        .filter(fits)
        .max(
            Comparator.comparing(this::bearsItsId)
                .thenComparing(fill -> !contradictsVenueId(fill))
                .thenComparingLong(fill -> fill.order().id)
                .thenComparingInt(fill -> fill.order().strategy)
                .thenComparing(BookedFill::login))
        .orElse(null);
  }

  private boolean mayBeOfItsOrder(BookedFill fill) {
    return news.fits(fill.order())
        && (bearsItsId(fill)
            || book.sentId(news).isPresent()
            || !contradictsVenueId(fill)
            || precedesOwnId(fill));
  }

  /** An ID of the gateway's own names no order, but it starts with the time of its making. */
  private boolean precedesOwnId(BookedFill fill) {
    Matcher own = ownId(news.clientOrderId(), state.version());
    return own.matches()
        && fill.order().causeTimeNs / 1_000_000
            <= Long.parseLong(own.group(1), Character.MAX_RADIX);
  }

  private boolean isRepeated(BookedFill fill) {
    return fill.isSame(news)
        && (root != null
            || bearsItsId(fill)
            || fill.timeNs() == news.timeNs()
            || (news.resent() && !news.facts().timed() && !contradictsVenueId(fill)));
  }

  private boolean bearsItsId(BookedFill fill) {
    Order order = fill.order();
    String rootId = book.account(order.strategy).clientOrderId(order);
    return Stream.of(news.clientOrderId(), news.originalId())
        .anyMatch(
            id -> id.equals(rootId) || (!id.isEmpty() && BookedFill.mark(id) == fill.clientMark()));
  }

  private boolean contradictsVenueId(BookedFill fill) {
    int mark = BookedFill.mark(news.details().venueOrderId());
    return mark != 0 && fill.venueMark() != 0 && mark != fill.venueMark();
  }
}
