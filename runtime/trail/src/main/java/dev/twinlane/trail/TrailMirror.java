package dev.twinlane.trail;

import dev.twinlane.io.Background;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.store.Archive;
import dev.twinlane.log.store.ReadBackPass;
import dev.twinlane.log.store.Span;
import dev.twinlane.trail.TrailFileName.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two copies of one lane's trail. It looks at this site's volumes again and again, and
 * fetches from the other site whatever neither they nor this site's log still hold.
 */
public final class TrailMirror {
  private static final String SERVICE = "trail-copy";
  private static final long ASK_EVERY_NS = 500_000_000L;

  /** The other site may have to make a volume before it answers. */
  private static final long PATIENCE_NS = 30_000_000_000L;

  private final Environment environment;
  private final ReplicatedLog log;
  private final TrailKeeper keeper;
  private final TrailRescue rescue;
  private final TrailShelf shelf;
  private final Background background;
  private final Dialer dialer;
  private final ReadBackPass pass = new ReadBackPass();
  private final int lane;
  private final long bytesPerSecond;
  private TrailShelf.Stock stock = TrailShelf.Stock.NONE;

  /** What the last look that worked found. An archive that is away may still hold the only copy. */
  private TrailShelf.Stock lastSeen = TrailShelf.Stock.NONE;

  /** The other site's last word. What it lacks too, losing it cannot take. */
  private MirrorMessage.Gaps theirs = MirrorMessage.Gaps.NONE;

  private MirrorMessage.@Nullable Get asked;
  private boolean looked;
  private boolean looking;
  private boolean awaitsLog;

  /** Whether the log has been read back since the last look, and may hold less than that found. */
  private boolean outdated;

  private boolean storing;
  private boolean mayLack;
  private int failures;
  private long lookAtNs;
  private long askAtNs;
  private long getAtNs;
  private long giveUpAtNs;
  private String arriving = "";

  /** Listens for the other site's log node, {@code peer}. */
  public TrailMirror(
      Environment environment,
      TrailKeeper keeper,
      ReplicatedLog log,
      String peer,
      int lane,
      long bytesPerSecond) {
    this.environment = environment;
    this.log = log;
    this.lane = lane;
    this.bytesPerSecond = bytesPerSecond;
    this.keeper = keeper;
    rescue = keeper.rescue;
    shelf = keeper.shelf;
    background = environment.bulkBackground("lane" + lane + "-mirror");
    dialer = new Dialer(environment, Names.endpoint(peer, lane), SERVICE, new Events());
    environment
        .network()
        .listen(SERVICE, peer::equals, new MirrorServer(shelf, background, this::ownGaps));
  }

  /** Returns the positions whose trail would be lost with the other site, as far as is known. */
  public List<Span> lacking() {
    return wanted(Kind.TRAIL).plus(wanted(Kind.CAUSES)).spans();
  }

  /**
   * Learns up to where {@linkplain TrailKeeper#onCausesKnown all causes are known}.
   *
   * @param there the same for the other site, which is ahead if this one has no room to catch up
   */
  public void onCausesKnown(long here, long there) {
    keeper.onCausesKnown(here);
    rescue.knownThere = there;
  }

  /** Has the volumes looked at now and read back, and perhaps the log that stands in for some. */
  public void lookAgain(boolean withArchivedLog) {
    if (withArchivedLog) {
      log.readArchiveBack();
      awaitsLog = true;
    }
    pass.ask(environment.nowNs());
    lookAtNs = 0;
  }

  /** Returns whether some of them are still to be read. */
  public boolean readingBack() {
    return pass.underWay() || awaitsLog || outdated;
  }

  /** Returns how much of the data disk the volumes take that wait for the archive. */
  public long waitingBytes() {
    return shelf.waitingBytes;
  }

  /** Call it while the log serves. Returns when to poll again. */
  public long poll(long nowNs) {
    if (!looking && awaitsLog && !log.readingArchiveBack()) {
      awaitsLog = false;
      outdated = true;
      lookAtNs = nowNs;
    }
    if (!looking && nowNs >= lookAtNs) {
      look();
    }
    if (nowNs >= askAtNs) {
      askAtNs = nowNs + ASK_EVERY_NS;
      MirrorMessage.CODEC.send(dialer.link(), new MirrorMessage.GetGaps());
      askForCauses();
    }
    if (asked != null && nowNs >= giveUpAtNs) {
      dialer.redial();
    }
    long dueNs = Math.min(askAtNs, dialer.poll(nowNs));
    if (mayLack && looked && !storing && dialer.link() != null && (asked == null || getAtNs != 0)) {
      if (nowNs < getAtNs) {
        return Math.min(dueNs, getAtNs);
      }
      get(nowNs);
    }
    return dueNs;
  }

  private void askForCauses() {
    long known = keeper.named.completeThrough;
    if (known < rescue.knownThere) {
      MirrorMessage.CODEC.send(
          dialer.link(), new MirrorMessage.GetCauses(new Span(known + 1, rescue.knownThere)));
    }
  }

  private Positions gaps(Kind kind, TrailShelf.Stock held) {
    // What the log should still hold is a gap too, if it turned out to be damaged.
    long last = Math.max(log.oldestPosition() - 1, held.of(kind).last());
    return Positions.of(1, last).minus(held.of(kind));
  }

  private Positions wanted(Kind kind) {
    return gaps(kind, stock).minus(theirs.of(kind));
  }

  private Optional<MirrorMessage.Gaps> ownGaps() {
    return looked
        ? Optional.of(
            new MirrorMessage.Gaps(
                gaps(Kind.TRAIL, lastSeen).spans(), gaps(Kind.CAUSES, lastSeen).spans()))
        : Optional.empty();
  }

  private void look() {
    looking = true;
    Span recent = new Span(log.oldestPosition(), log.commitPosition());
    Positions logged =
        Positions.of(Stream.concat(log.spansBeforeGap().stream(), Stream.of(recent)));
    Positions lostThere = theirs.of(Kind.CAUSES);
    ReadBackPass.Step step = pass.next();
    background.submit(
        () -> attempt(() -> new Look(shelf.readBack(step), shelf.look(logged, lostThere))),
        look -> {
          long nowNs = environment.nowNs();
          look.ifPresentOrElse(
              done -> pass.onStep(step, done.unread, nowNs), () -> pass.onFailure(nowNs));
          Optional<TrailShelf.Stock> found = look.map(Look::stock);
          looking = false;
          looked |= found.isPresent();
          outdated &= found.isEmpty();
          mayLack = true;
          stock = found.orElse(TrailShelf.Stock.NONE);
          lastSeen = found.orElse(lastSeen);
          stock.damaged().forEach(text -> environment.alarm(text + "; getting a sound copy"));
          rescue.archivedHere = stock.archivedTrail();
          boolean hurry = pass.underWay() && look.isPresent();
          lookAtNs =
              nowNs + (hurry ? ReadBackPass.PAUSE_NS : Archive.lookIntervalNs(stock.files()));
        });
  }

  private record Look(int unread, TrailShelf.Stock stock) {}

  /** Asks for the next piece of the volume on its way, or else for another volume. */
  private void get(long nowNs) {
    getAtNs = 0;
    giveUpAtNs = nowNs + PATIENCE_NS;
    if (asked == null) {
      List<MirrorMessage.Get> wishes = new ArrayList<>();
      for (Kind kind : Kind.values()) {
        wanted(kind).spans().forEach(span -> wishes.add(new MirrorMessage.Get(kind, span, 0)));
      }
      if (wishes.isEmpty()) {
        mayLack = false;
        return;
      }
      // One that keeps failing must not hold up the others.
      asked = wishes.get(Math.floorMod(failures, wishes.size()));
    }
    MirrorMessage.CODEC.send(dialer.link(), asked);
  }

  private void onPiece(MirrorMessage.Get get, MirrorMessage.Piece piece) {
    asked = null;
    TrailFileName fileName = TrailFileName.parse(piece.name(), lane, get.kind()).orElse(null);
    if (fileName == null
        || !fileName.span().holds(get.span().first())
        || (get.offset() > 0 && !piece.name().equals(arriving))) {
      onFailure();
      return;
    }
    arriving = piece.name();
    storing = true;
    background.submit(
        () ->
            attempt(
                () -> {
                  shelf.receive(fileName, get.offset(), piece);
                  return fileName;
                }),
        stored -> {
          storing = false;
          int bytes = piece.bytes().length;
          getAtNs = environment.nowNs() + bytes * 1_000_000_000L / bytesPerSecond;
          giveUpAtNs = getAtNs + PATIENCE_NS;
          if (stored.isEmpty()) {
            onFailure();
          } else if (get.offset() + bytes >= piece.totalBytes()) {
            stock = stock.with(fileName);
            lastSeen = lastSeen.with(fileName);
          } else {
            asked = new MirrorMessage.Get(get.kind(), get.span(), get.offset() + bytes);
          }
        });
  }

  private void onFailure() {
    failures++;
    getAtNs = environment.nowNs() + ASK_EVERY_NS;
  }

  /** Nothing that befalls the archive stops the node. What it then lacks shows in the status. */
  static <T> Optional<T> attempt(Background.Work<T> work) {
    try {
      return Optional.of(work.call());
    } catch (IOException | RuntimeException e) {
      return Optional.empty();
    }
  }

  private final class Events implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      askAtNs = 0;
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      MirrorMessage message = MirrorMessage.CODEC.decode(buffer, offset, length);
      if (message instanceof MirrorMessage.Gaps told) {
        theirs = told;
        mayLack = true;
      } else if (message instanceof MirrorMessage.Causes told) {
        keeper.named.onTold(told.span(), told.positions());
      } else if (message instanceof MirrorMessage.Piece piece && asked != null) {
        onPiece(asked, piece);
      } else {
        throw new MalformedException("expected part of the audit trail, or its gaps");
      }
    }

    @Override
    public void onClose(Link link) {
      asked = null;
    }
  }
}
