package dev.twinlane.node.lane.artifact;

import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.node.link.ArtifactClient;
import dev.twinlane.node.link.DataClient;
import dev.twinlane.node.link.DataIntake;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.node.link.PieceFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps data sets by hash, serves them, and gets any that it lacks from the other site. */
public final class DataStore extends FileStore {
  private static final String DRAFT = "incoming-data";

  /** A log that shares the disk never has to wait for more than this to be flushed. */
  private static final int SYNC_EVERY_BYTES = 2 << 20;

  private final DataIntake intake;
  private final DataClient peer;
  private final ArrayDeque<UnsafeBuffer> spareFrames = new ArrayDeque<>();
  private int reads;

  public DataStore(
      Environment environment, String peerEndpoint, long bytesPerSecond, ArtifactSweeper sweeper) {
    super(
        environment,
        "data",
        ArtifactFinder.DATA_PREFIX,
        0,
        new ArtifactRelay(environment, peerEndpoint, DataMessage.SERVICE, bytesPerSecond),
        sweeper);
    intake = new DataIntake(environment, background, bytesPerSecond, new Incoming());
    peer = new DataClient(environment, () -> peerEndpoint, intake);
  }

  @Override
  ArtifactClient peer() {
    return peer;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == PieceFrame.TAG) {
      MalformedException.check(Names.mayOperate(link.peer()), "only an operator adds data");
      take(link, PieceFrame.read(buffer, offset, length));
      return;
    }
    DataMessage message = DataMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof DataMessage.Get get) {
      serve(link, get);
    } else if (message instanceof DataMessage.Spoiled spoiled) {
      lose(spoiled.hash());
    } else {
      throw new MalformedException("expected a request for data");
    }
  }

  private void take(Link link, PieceFrame piece) {
    String hash = piece.hash();
    long bytes = piece.bytes();
    sweeper.onUploaded(hash);
    Consumer<String> answer =
        refusal ->
            DataMessage.CODEC.send(
                link, new DataMessage.Progress(has(hash) ? bytes : intake.received(hash), refusal));
    if (has(hash) || !intake.accept(piece, result -> answer.accept(result.refusal()))) {
      answer.accept("");
    }
  }

  private void serve(Link link, DataMessage.Get get) {
    if (!has(get.hash())) {
      // A snapshot may need one that the log has since replaced.
      if (Names.workerOf(link.peer()) > 0) {
        need(get.hash());
      }
      relay.pass(link, DataMessage.CODEC.toBytes(get));
    } else if (reads < MAX_READS && link.backlogBytes() < DataMessage.PIECE_BYTES) {
      reads++;
      UnsafeBuffer frame =
          spareFrames.isEmpty()
              ? new UnsafeBuffer(new byte[PieceFrame.CONTENT_AT + DataMessage.PIECE_BYTES])
              : spareFrames.remove();
      background.submit(
          () -> read(get, frame),
          length -> {
            reads--;
            if (length > 0) {
              link.send(frame, 0, length);
            } else {
              lose(get.hash());
              relay.pass(link, DataMessage.CODEC.toBytes(get));
            }
            spareFrames.add(frame);
          });
    }
  }

  /** Returns the frame's length, or 0 if the file has no such piece or cannot be read. */
  private int read(DataMessage.Get get, UnsafeBuffer frame) {
    try {
      return readPiece(get, frame);
    } catch (IOException e) {
      return 0;
    }
  }

  private int readPiece(DataMessage.Get get, UnsafeBuffer frame) throws IOException {
    String name = ArtifactFinder.DATA_PREFIX + get.hash();
    if (!disk.exists(name)) {
      return 0;
    }
    try (DiskFile file = disk.open(name)) {
      if (!PieceFrame.isPlace(get.offset(), file.size())) {
        return 0;
      }
      int length =
          file.read(
              get.offset(),
              ByteBuffer.wrap(frame.byteArray(), PieceFrame.CONTENT_AT, DataMessage.PIECE_BYTES)
                  .slice());
      return PieceFrame.putHeader(frame, get.hash(), file.size(), get.offset(), length);
    }
  }

  private final class Incoming implements DataIntake.Destination {
    @Override
    public void begin(long bytes) throws IOException {
      abandon();
    }

    @Override
    public void write(long offset, ByteBuffer piece) throws IOException {
      try (DiskFile file = disk.openDirect(DRAFT)) {
        file.writeGently(offset, piece.limit(BitUtil.align(piece.limit(), Disk.BLOCK_BYTES)));
        if ((offset + DataMessage.PIECE_BYTES) % SYNC_EVERY_BYTES == 0) {
          file.sync();
        }
      }
    }

    @Override
    public void finish(String hash, long bytes) throws IOException {
      try (DiskFile file = disk.open(DRAFT)) {
        file.truncate(bytes);
        file.sync();
      }
      disk.rename(DRAFT, ArtifactFinder.DATA_PREFIX + hash);
      disk.sync();
    }

    @Override
    public void abandon() throws IOException {
      disk.delete(DRAFT);
    }

    @Override
    public void onArrived(String hash) {
      onStored(hash);
    }
  }
}
