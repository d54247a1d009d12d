package dev.twinlane.wire;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Since;
import dev.twinlane.io.Site;
import dev.twinlane.io.Tag;
import java.util.List;
import java.util.Map;

/**
 * The exchange's two resumable streams, {@link #FEED} and {@link #REPORTS}. Each numbers its items
 * from 0 on each trading day: see {@link Sequences}. Besides these messages the feed carries runs
 * of {@link Ticks}, one item a tick, and the report stream carries {@link Report}s. All times are
 * nanoseconds on the exchange's clock.
 */
public sealed interface StreamMessage {
  String FEED = "feed";
  String REPORTS = "reports";

  Codec<StreamMessage> CODEC = Codec.of(StreamMessage.class);

  /** Identifies a numbering of items. A venue that loses its history has a new {@code id}. */
  record Source(long id) {}

  /**
   * One run of the venue. One that comes back with an old copy of its history keeps its {@link
   * Source} and cannot know. Only {@code firstReport} shows it, to a reader that has got further.
   *
   * @param startedNs when it began
   * @param firstReport the number of the first report that it did not find in its history
   */
  record Life(long startedNs, long firstReport) {
    public static final Life UNKNOWN = new Life(0, 0);
  }

  /**
   * Asks for the items from {@code from} on, in place of any earlier request. The first run sent
   * starts exactly there. No frame starts at or past {@code until}, so an empty range stops items.
   * Only items of that day are sent, and then its {@link DayEnd}.
   */
  @Tag(16)
  record Subscribe(long from, long until) implements StreamMessage {}

  /**
   * Asks the feed for only some {@link Symbols} from now on, and ends any subscription. Runs then
   * still cover every sequence number, and may hold no tick.
   *
   * <p>In the report stream the numbers are of strategies, and {@link OthersReports} may then stand
   * for the rest.
   */
  @Tag(76)
  @SuppressWarnings("ArrayRecordComponent")
  record Select(byte[] symbols) implements StreamMessage {}

  /** Answers a {@link Select}. It parts the items that were sent under that from earlier ones. */
  @Tag(77)
  record Selected() implements StreamMessage {}

  /** Raises the subscription's {@code until}. */
  @Tag(17)
  record Credit(long until) implements StreamMessage {}

  /**
   * Sent when a link opens and then every tenth of the failure timeout, subscribed or not.
   *
   * @param next how many items are published; later ones are no older than timeNs
   * @param oneCopy whether the venue's archive is away, so that its newest items are on one disk
   */
  @Tag(18)
  record Heartbeat(Source source, Life life, long timeNs, long next, boolean oneCopy)
      implements StreamMessage {}

  /**
   * Comes before a link's first heartbeat, from a venue whose history holds earlier lives, so that
   * a reader can check those that it never heard. The oldest is first.
   */
  @Tag(26)
  record EarlierLives(List<Life> lives) implements StreamMessage {}

  /** The exchange sends this straight back. {@code sentNs} is on the subscriber's clock. */
  @Tag(21)
  record Ping(long sentNs) implements StreamMessage {}

  /**
   * The items from {@code from} up to but excluding {@code to} cannot be supplied.
   *
   * @param venues see {@link Entry.FeedGap}
   */
  @Tag(19)
  record Gap(long from, long to, @Since(2) int venues) implements StreamMessage {
    public Gap(long from, long to) {
      this(from, to, 0);
    }
  }

  /**
   * One feed item: the market opened or closed. A {@link Gap} never covers one.
   *
   * @param splits see {@link Entry.Session}
   */
  @Tag(20)
  record Session(
      long sequence, long timeNs, boolean open, @Since(5) Map<Integer, Lineage.Split> splits)
      implements StreamMessage {
    public Session(long sequence, long timeNs, boolean open) {
      this(sequence, timeNs, open, Map.of());
    }
  }

  /** A later day has begun, and this day has no item from {@code next} on. It may be repeated. */
  @Tag(22)
  record DayEnd(long next) implements StreamMessage {}

  /**
   * Tells a gateway what a lane has committed, so that it can let go of what no lane needs.
   *
   * @param next every report below this is in the lane's log
   * @param otherSiteGone whether an operator has declared the other site gone
   */
  @Tag(23)
  record Logged(int lane, long next, boolean otherSiteGone) implements StreamMessage {}

  /** Tells a gateway at which sites a lane's log node is in maintenance. */
  @Tag(24)
  record Maintenance(int lane, List<Site> sites) implements StreamMessage {}

  /** No item has a number from {@code from} up to but excluding {@code to}, so none is lost. */
  @Tag(115)
  record Skip(long from, long to) implements StreamMessage {}

  /**
   * Statuses and levels that a quiet feed repeats, as a run of {@link Ticks} that covers no number.
   * They hold for a reader whose next item is the run's first number. Quotes that are restated
   * after a gap come likewise, in runs that each are one item.
   */
  @Tag(118)
  @SuppressWarnings("ArrayRecordComponent")
  record Repeated(byte[] run) implements StreamMessage {
    /** The cluster version from which it is sent and logged. */
    public static final int SINCE = 4;
  }

  /**
   * A lane that has lost its place in a named feed asks for {@link Quotes}. The handler answers
   * only if it has come past {@code afterNs}, so that no later tick can be one that the lane has
   * had.
   */
  @Tag(121)
  record AskQuotes(long afterNs) implements StreamMessage {}

  /**
   * The bids and asks that hold before the item {@code next}.
   *
   * @param timeNs no later tick is older
   * @param runs runs of {@link Ticks}, whose headers give only a time at which they held
   */
  @Tag(122)
  record Quotes(Source source, long next, long timeNs, List<byte[]> runs)
      implements StreamMessage {}

  /**
   * A named feed's handler says first which feed it serves, to a dialer that knows {@link
   * NamedFeed#TOLD_SINCE}.
   */
  @Tag(123)
  record FeedName(String name) implements StreamMessage {}

  /** A feed handler asks the venue's feed for the {@link Hours} of a day that has opened. */
  @Tag(116)
  record AskHours(int day) implements StreamMessage {}

  /** When a trading day opened and closed. {@code closeNs} is {@link #OPEN} until it has. */
  @Tag(117)
  record Hours(int day, long openNs, long closeNs, @Since(5) Map<Integer, Lineage.Split> splits)
      implements StreamMessage {
    public static final long OPEN = Long.MAX_VALUE;

    public Hours(int day, long openNs, long closeNs) {
      this(day, openNs, closeNs, Map.of());
    }
  }
}
