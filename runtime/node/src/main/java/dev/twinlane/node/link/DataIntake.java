package dev.twinlane.node.link;

import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes in one data set at a time, at a pace and off the agent's thread, and checks its hash. */
public final class DataIntake implements Agent {
  /**
   * What became of a piece.
   *
   * @param refusal why the transfer was given up, or empty
   * @param spoiled whether the sender's copy is to blame, and not a lack of room here
   */
  public record Result(String refusal, boolean spoiled) {
    static final Result TAKEN = new Result("", false);
  }

  /** A transfer that has stood still this long gives way to another. */
  private static final long IDLE_NS = 3_000_000_000L;

  /** Where the bytes go. All but {@link #onArrived} run on the background thread. */
  public interface Destination {
    /** Starts afresh, and drops whatever was not finished. */
    void begin(long bytes) throws IOException;

    /** The piece's buffer suits direct I/O. */
    void write(long offset, ByteBuffer piece) throws IOException;

    void finish(String hash, long bytes) throws IOException;

    void abandon() throws IOException;

    void onArrived(String hash);
  }

  private final Environment environment;
  private final Background background;
  private final Destination destination;
  private final long pieceNs;
  private final MessageDigest digest = StrategyCode.digest();
  private @Nullable ByteBuffer content;
  private String hash = "";
  private long bytes;
  private long received;
  private long readyNs;
  private boolean busy;
  private @Nullable Runnable answer;

  public DataIntake(
      Environment environment,
      Background background,
      long bytesPerSecond,
      Destination destination) {
    this.environment = environment;
    this.background = background;
    this.destination = destination;
    pieceNs = DataMessage.PIECE_BYTES * 1_000_000_000L / bytesPerSecond;
  }

  /** Returns how much has come of a data set that is not complete. */
  public long received(String wanted) {
    return hash.equals(wanted) ? received : 0;
  }

  /**
   * Takes a piece if it is the next, and returns whether it did. If so, {@code done} runs when the
   * next may come.
   */
  public boolean accept(PieceFrame piece, Consumer<Result> done) {
    long nowNs = environment.nowNs();
    String named = piece.hash();
    boolean same = named.equals(hash) && piece.bytes() == bytes;
    boolean free = hash.isEmpty() || nowNs - readyNs > IDLE_NS;
    if (busy || piece.offset() != (same ? received : 0) || !(same || free)) {
      return false;
    }
    if (content == null) {
      content = Disk.alignedBuffer(DataMessage.PIECE_BYTES);
    }
    ByteBuffer taken = content;
    piece.copyContent(taken);
    busy = true;
    hash = named;
    bytes = piece.bytes();
    received = piece.offset();
    // Timers are coarse, so a piece that comes a little late does not delay the next.
    readyNs = Math.max(readyNs, nowNs - 4 * pieceNs) + pieceNs;
    long end = received + taken.remaining();
    background.submit(() -> store(taken, end), result -> onStored(end, result, done));
    return true;
  }

  /** A full disk or memory ends the transfer, not the node. */
  private Result store(ByteBuffer piece, long end) {
    Result failure = new Result("its content does not match its hash", true);
    try {
      if (received == 0) {
        digest.reset();
        destination.begin(bytes);
      }
      digest.update(piece);
      destination.write(received, piece.rewind());
      if (end < bytes) {
        return Result.TAKEN;
      }
      if (StrategyCode.hash(digest).equals(hash)) {
        destination.finish(hash, bytes);
        return Result.TAKEN;
      }
    } catch (IOException | OutOfMemoryError e) {
      failure = new Result("it cannot be stored: " + e.getMessage(), false);
    }
    try {
      destination.abandon();
    } catch (IOException readOnly) {
      // The next transfer starts afresh.
    }
    return failure;
  }

  private void onStored(long end, Result result, Consumer<Result> done) {
    received = end;
    readyNs = Math.max(readyNs, environment.nowNs() - 4 * pieceNs);
    if (!result.refusal.isEmpty()) {
      environment.alarm("the data set " + hash + " is not used: " + result.refusal);
      hash = "";
    } else if (end == bytes) {
      destination.onArrived(hash);
      hash = "";
    }
    answer = () -> done.accept(result);
  }

  @Override
  public long poll(long nowNs) {
    Runnable due = answer;
    if (due != null && nowNs >= readyNs) {
      answer = null;
      busy = false;
      due.run();
    }
    return answer == null ? Long.MAX_VALUE : readyNs;
  }
}
