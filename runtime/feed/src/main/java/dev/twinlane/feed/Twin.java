package dev.twinlane.feed;

import dev.twinlane.feed.mold.MoldReceiver;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Datagrams;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The other site's handler, as this one sees it. If the two have come to number their ticks
 * differently, the later numbering wins, since lanes cannot go back. The better books win too.
 */
final class Twin implements LinkHandler, Agent {
  private static final long SILENT_NS = 500_000_000;

  /** Both leap at the same message, but not at the same moment. */
  private static final int STANDINGS_TO_DISAGREE = 40;

  /** No line is so late at the turn of a session. */
  private static final int STANDINGS_TO_ALARM = 1000;

  /** A handler that has most of the messages gets so long to catch up by itself. */
  private static final long CATCH_UP_NS = 1_000_000_000;

  /** Each copy costs the other site's thread, on which all trading then depends. */
  private static final long VAIN_COPY_GAP_NS = 5_000_000_000L;

  private final Environment environment;
  private final int fingerprint;
  private final Lines lines;
  private final MoldReceiver receiver;
  private final TickNumberer numberer;
  private final Lag lag;
  private final Dialer dialer;
  private TwinMessage.@Nullable Standing standing;
  private int disagreements;
  private long standingsApart;
  private boolean differsInSettings;
  private boolean asking;
  private boolean fetching;
  private @Nullable IncomingBooks books;
  private int booksBytes;
  private long askedNs;
  private long joinedNs;

  Twin(
      Environment environment,
      String endpoint,
      int fingerprint,
      Lines lines,
      MoldReceiver receiver,
      TickNumberer numberer,
      Lag lag) {
    this.lag = lag;
    this.environment = environment;
    this.fingerprint = fingerprint;
    this.lines = lines;
    this.receiver = receiver;
    this.numberer = numberer;
    dialer = new Dialer(environment, endpoint, TwinMessage.SERVICE, this);
  }

  boolean isHeard(long nowNs) {
    return standing != null
        && !numberer.hasLeft(standing.numberer())
        && nowNs - dialer.heardNs() < SILENT_NS;
  }

  /** Returns whether it has got past the message that this handler lacks. */
  boolean isAhead(long nowNs) {
    return standing != null
        && isHeard(nowNs)
        && standing.session().equals(receiver.session())
        && standing.next() > receiver.next();
  }

  /** Returns by how much its books are later than this handler's, or 0 if it is not ahead. */
  long leadNs(long nowNs) {
    return standing != null && isAhead(nowNs)
        ? standing.numberer().timeNs() - numberer.timeNs()
        : 0;
  }

  /** Returns whether its books are on their way, or are whole and up to date. */
  boolean mayGiveWholeBooks(long nowNs) {
    return standing != null
        && isHeard(nowNs)
        && standing.session().equals(receiver.session())
        && standing.numberer().booksFrom() == 1
        && (fetching || standing.next() >= lag.publishedLately());
  }

  /** Returns whether its books are arriving, so that the feed's packets should wait for them. */
  boolean isLoading(long nowNs) {
    return fetching && nowNs - askedNs < SILENT_NS;
  }

  /** Returns whether lanes may still need ticks from before the books came, which only it has. */
  boolean hasJustGivenBooks(long nowNs) {
    return joinedNs != 0 && nowNs - joinedNs < SILENT_NS && isHeard(nowNs);
  }

  /** Asks unless an answer is under way, since one holds as much as 45 of a re-request server. */
  void ask(long from, int count) {
    if (!asking) {
      asking = true;
      TwinMessage.CODEC.send(dialer.link(), new TwinMessage.AskMessages(from, count));
    }
  }

  @Override
  public long poll(long nowNs) {
    return dialer.poll(nowNs);
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    TwinMessage message = TwinMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof TwinMessage.Standing told) {
      if (told.fingerprint() == fingerprint) {
        // A feed may start anew under its name, so the name alone does not tell sessions apart.
        boolean useless =
            numberer.hasLeft(told.numberer()) || numberer.isMisdated(told.numberer().timeNs());
        standing = useless ? null : told;
        if (standing != null) {
          compare(told);
        }
      } else if (!differsInSettings) {
        differsInSettings = true;
        environment.alarm("the other site's feed has other symbols or another time zone");
      }
    } else if (message instanceof TwinMessage.Messages repeated) {
      asking = false;
      MalformedException.check(
          repeated.packet().length <= Datagrams.MAX_BYTES, "a packet is too long");
      if (isHeard(environment.nowNs())) {
        receiver.take(new UnsafeBuffer(repeated.packet()), 0, repeated.packet().length);
      }
    } else if (message instanceof TwinMessage.BooksPart part) {
      take(link, part);
    }
  }

  @Override
  public void onClose(Link link) {
    standing = null;
    asking = false;
    fetching = false;
    books = null;
    differsInSettings = false;
  }

  private void compare(TwinMessage.Standing twin) {
    if (receiver.session().isEmpty() && !twin.session().isEmpty()) {
      receiver.moveTo(twin.session(), 1);
    }
    boolean sameSession = twin.session().equals(receiver.session());
    if (sameSession) {
      receiver.onPublished(twin.next());
    }
    // A session that this site's lines still bring is not given up for another.
    boolean apart = !sameSession && !receiver.hasEnded() && lines.areAlive(environment.nowNs());
    standingsApart = apart && !twin.session().isEmpty() ? standingsApart + 1 : 0;
    if (standingsApart == STANDINGS_TO_ALARM) {
      environment.alarm(
          "the other site's lines carry another feed, of the session "
              + FeedControl.printable(twin.session()));
    }
    TickNumberer.State ours = numberer.state();
    TickNumberer.State theirs = twin.numberer();
    disagreements = !apart && theirs.lineage() > ours.lineage() ? disagreements + 1 : 0;
    boolean outOfReach =
        sameSession
            && twin.oldest() > receiver.next()
            && (!receiver.hasMost() || receiver.isFull() || lag.triedNs() >= CATCH_UP_NS);
    if (fetching || receiver.isHeld() || numberer.isResuming()) {
      return;
    } else if (disagreements >= STANDINGS_TO_DISAGREE
        && sameSession
        && !outOfReach
        && ours.booksFrom() < theirs.booksFrom()) {
      numberer.leapPast(theirs.nextTick(), theirs.timeNs());
      environment.note("the other site lost messages that this one has, and will take its books");
    } else if (disagreements >= STANDINGS_TO_DISAGREE
        || (outOfReach && disagreements == 0 && wouldKeepUp(environment.nowNs()))) {
      fetching = true;
      booksBytes = 0;
      askBooks();
    }
  }

  /** Without punctual lines of its own, a handler soon loses a busy feed again. */
  private boolean wouldKeepUp(long nowNs) {
    return joinedNs == 0 || nowNs - joinedNs >= VAIN_COPY_GAP_NS || lines.frontNs() > joinedNs;
  }

  private void askBooks() {
    askedNs = environment.nowNs();
    TwinMessage.CODEC.send(dialer.link(), new TwinMessage.AskBooks());
  }

  private void take(Link link, TwinMessage.BooksPart part) {
    booksBytes += part.bytes().length;
    boolean more = booksBytes < part.totalBytes();
    if (more) {
      // The next part travels while this one is entered.
      askBooks();
      link.flush();
    }
    IncomingBooks all = (books != null ? books : numberer.newBooks()).take(part.bytes());
    books = all;
    if (more) {
      return;
    }
    books = null;
    fetching = false;
    disagreements = 0;
    joinedNs = environment.nowNs();
    long formerNs = numberer.timeNs();
    numberer.restore(part.standing().numberer(), all);
    if (!lines.areAlive(joinedNs)) {
      numberer.doubtSessionsStart();
    }
    TwinMessage.Standing taken = part.standing();
    long takenNs = taken.numberer().timeNs();
    if ((taken.next() < receiver.next() && takenNs > formerNs)
        || lines.contradict(taken.next(), takenNs)) {
      receiver.begin(taken.session());
    }
    receiver.moveTo(taken.session(), taken.next());
    lag.onNewBooks();
    environment.note("took the other site's books, as of message " + part.standing().next());
  }
}
