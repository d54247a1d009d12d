package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.feed.mold.Soup;
import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes whole books from a GLIMPSE server when a handler's own lack orders or are far behind, and
 * the other site's are no better. It costs strategies a gap, so it is the last resort.
 */
final class Snapshots implements Agent {
  /** A handler that has been behind for so long gets to the present sooner by a snapshot. */
  private static final long MOST_BEHIND_NS = 1_500_000_000;

  /** Repairs wait so long for a snapshot to begin, and then go on with partial books. */
  private static final long PATIENCE_NS = 2_000_000_000;

  private static final long FIRST_RETRY_NS = 250_000_000;
  private static final int MOST_DOUBLINGS = 5;
  private static final long LOOK_NS = 10_000_000;

  private final Environment environment;
  private final List<Datagrams.Place> servers;
  private final byte[] login;
  private final int mostOrders;
  private final Lines lines;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private final Twin twin;
  private final Lag lag;
  private @Nullable SnapshotCall call;
  private int server;
  private long calledNs;
  private int beginning;

  /** A snapshot from before this message is not of the present session. */
  private long leastMessage;

  private long retryAtNs;
  private int failures;
  private String lastFailure = "";
  private long skipped;

  Snapshots(
      Environment environment,
      FeedSettings.Glimpse glimpse,
      String password,
      int mostOrders,
      Parts parts) {
    this.environment = environment;
    this.mostOrders = mostOrders;
    lines = parts.lines();
    receiver = parts.receiver();
    numberer = parts.numberer();
    twin = parts.twin();
    lag = parts.lag();
    servers = glimpse.servers();
    login = Soup.login(glimpse.login(), password);
  }

  /** Returns how many messages snapshots have taken the place of. */
  long skipped() {
    return skipped;
  }

  /** Returns whether a snapshot is arriving, so that the feed's packets should wait for it. */
  boolean isLoading() {
    return call != null && call.books() != null;
  }

  /** Returns whether a snapshot may soon replace messages that nobody repeats. */
  boolean mayHelp(long nowNs) {
    if (receiver.hasEnded()) {
      return false;
    }
    return call == null
        ? failures < servers.size() && lag.triedNs() < MOST_BEHIND_NS + PATIENCE_NS
        : isLoading() || nowNs - calledNs < PATIENCE_NS;
  }

  @Override
  public long poll(long nowNs) {
    failures = hasCaughtUp() ? 0 : failures;
    if (call != null) {
      follow(call, nowNs);
    } else if (!servers.isEmpty() && nowNs >= retryAtNs && isNeeded(nowNs)) {
      begin(nowNs);
    }
    return call == null ? Long.MAX_VALUE : nowNs + LOOK_NS;
  }

  private boolean isNeeded(long nowNs) {
    boolean lacks =
        !numberer.hasWholeBooks() || receiver.isFull() || lag.triedNs() >= MOST_BEHIND_NS;
    return lacks && lines.areAlive(nowNs) && !receiver.hasEnded() && !twin.mayGiveWholeBooks(nowNs);
  }

  private void begin(long nowNs) {
    calledNs = nowNs;
    beginning = receiver.beginnings();
    leastMessage = Math.min(receiver.next(), lag.publishedLately());
    Datagrams.Place place = servers.get(server);
    call =
        new SnapshotCall(
            environment,
            ByteStream.Target.plain(place.address(), place.port()),
            login,
            numberer::newBooks);
  }

  private void follow(SnapshotCall present, long nowNs) {
    IncomingBooks books = present.books();
    long next = present.nextMessage();
    if (beginning != receiver.beginnings()
        || receiver.hasEnded()
        || (books == null && hasCaughtUp())) {
      present.fail("it is no longer needed");
      call = null;
      return;
    } else if (books != null && books.orders() > mostOrders) {
      present.fail("the snapshot has over " + mostOrders + " orders");
    } else if (next != 0 && next < leastMessage) {
      present.fail("the snapshot is of message " + next + ", which the feed has long passed");
    } else if (books != null && next != 0 && linesHaveReached(present)) {
      call = null;
      adopt(books, next);
      return;
    }
    present.poll(nowNs);
    if (!present.failure().isEmpty()) {
      call = null;
      onFailure(present.failure(), nowNs);
    }
  }

  /** A snapshot names no session of the feed, so the lines must show that theirs still runs. */
  private boolean linesHaveReached(SnapshotCall ended) {
    return ended.nextMessage() <= receiver.next() + receiver.missing()
        && lines.frontNs() > ended.endedNs();
  }

  private boolean hasCaughtUp() {
    return numberer.hasWholeBooks() && receiver.missing() == 0;
  }

  private void adopt(IncomingBooks books, long next) {
    environment.alarm(
        "the feed's books had come to message %d, and now are a snapshot's, as of message %d"
            .formatted(receiver.next(), next));
    skipped += Math.max(0, next - receiver.next());
    failures = 0;
    lastFailure = "";
    numberer.onSnapshot(books);
    receiver.moveTo(receiver.session(), next);
    lag.onNewBooks();
  }

  private void onFailure(String reason, long nowNs) {
    if (!reason.equals(lastFailure)) {
      environment.alarm("no snapshot from " + servers.get(server) + ": " + reason);
    }
    lastFailure = reason;
    server = (server + 1) % servers.size();
    retryAtNs = nowNs + (FIRST_RETRY_NS << Math.min(MOST_DOUBLINGS, failures++));
  }
}
