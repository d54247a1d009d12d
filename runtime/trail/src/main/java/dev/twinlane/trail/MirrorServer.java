package dev.twinlane.trail;

import dev.twinlane.io.Background;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.trail.TrailFileName.Shelved;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Serves this site's volumes to the other site's {@link TrailMirror}. */
final class MirrorServer implements LinkHandler {
  /** A piece shares the way between the sites with the live log, and must not hold that up. */
  private static final int PIECE_BYTES = 128 << 10;

  private final TrailShelf shelf;
  private final Background background;
  private final Supplier<Optional<MirrorMessage.Gaps>> gaps;
  private boolean busy;
  private boolean telling;

  /** Belongs to the background thread. */
  private Optional<Shelved> chosen = Optional.empty();

  MirrorServer(
      TrailShelf shelf, Background background, Supplier<Optional<MirrorMessage.Gaps>> gaps) {
    this.shelf = shelf;
    this.background = background;
    this.gaps = gaps;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    MirrorMessage message = MirrorMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof MirrorMessage.GetGaps) {
      gaps.get().ifPresent(known -> MirrorMessage.CODEC.send(link, known));
    } else if (message instanceof MirrorMessage.GetCauses ask) {
      tellCauses(link, ask);
    } else if (!(message instanceof MirrorMessage.Get get)) {
      throw new MalformedException("expected a request for the audit trail");
    } else if (busy) {
      MirrorMessage.CODEC.send(link, MirrorMessage.Piece.NONE);
    } else {
      busy = true;
      background.submit(
          () -> read(get),
          piece -> {
            busy = false;
            MirrorMessage.CODEC.send(link, piece);
          });
    }
  }

  /** The asker repeats its question until it has an answer. */
  private void tellCauses(Link link, MirrorMessage.GetCauses ask) {
    if (!telling) {
      telling = true;
      background.submit(
          () -> TrailMirror.attempt(() -> shelf.causes(ask.span())),
          found -> {
            telling = false;
            found.ifPresent(causes -> MirrorMessage.CODEC.send(link, causes));
          });
    }
  }

  private MirrorMessage.Piece read(MirrorMessage.Get get) {
    try {
      if (get.offset() == 0) {
        chosen = shelf.supply(get.kind(), get.span());
      }
      if (chosen.isPresent()) {
        byte[] bytes = shelf.read(chosen.get(), get.offset(), PIECE_BYTES);
        return new MirrorMessage.Piece(chosen.get().fileName().name(), chosen.get().bytes(), bytes);
      }
    } catch (IOException | RuntimeException e) {
      // The asker shows what it lacks, and asks again.
    }
    return MirrorMessage.Piece.NONE;
  }
}
