package dev.twinlane.engine;

import static dev.twinlane.api.StateShape.Kind.MAP;
import static dev.twinlane.api.StateShape.Kind.RING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.LongMap;
import dev.twinlane.api.Ring;
import dev.twinlane.api.StateShape;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.state.Memory;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A new capacity is not waited for, and gives the words that adding one entry at a time gives. */
class ResizeTest {
  /** Undoes the multiplication by which a map hashes a key. */
  private static final long UNHASH =
      BigInteger.valueOf(0x9E3779B97F4A7C15L).modInverse(BigInteger.TWO.pow(64)).longValue();

  private final SplittableRandom random = new SplittableRandom(1);

  private record Piece(Memory memory, long offset, NamedState state) {
    static Piece in(Memory memory, long offset, StateShape shape) {
      Region words = new Region(memory, offset, shape.words());
      return new Piece(memory, offset, new NamedState("piece", shape, words));
    }

    static Piece of(StateShape.Kind kind, int capacity, long offset) {
      StateShape shape = new StateShape(kind, capacity, List.of());
      return in(new Memory(offset + shape.words() * Long.BYTES), offset, shape);
    }

    LongMap map() {
      return state.shape().asMap(state.words());
    }

    Ring ring() {
      return state.shape().asRing(state.words());
    }

    /** Returns what a change makes of it, in the shape and place of another. */
    Piece resizedLike(Piece other) {
      Memory next = Memory.toLoad(other.memory.bytes()).fillFrom(memory);
      Piece resized = in(next, other.offset, other.state.shape());
      // The ledger before a piece is in use by then.
      long unused = next.getLong(0);
      new FormerState(List.of(state)).copyTo(List.of(resized.state));
      return resized;
    }
  }

  private Piece empty(StateShape.Kind kind, int capacity) {
    return Piece.of(kind, capacity, Long.BYTES * random.nextLong(1024));
  }

  private int capacity() {
    return 1 + random.nextInt(1 << random.nextInt(13));
  }

  /** Some keys collide in long runs, of which one wraps around the end. */
  private Piece map(int capacity, int keys) {
    Piece piece = empty(MAP, capacity);
    long[] crowded = {-1, 0, random.nextLong()};
    int crowds = random.nextInt(crowded.length + 1);
    for (int i = 0; i < keys; i++) {
      long hash = random.nextLong();
      if (crowds > 0 && i < 400) {
        hash = crowded[i % crowds] - (hash >>> (4 + random.nextInt(20)));
      }
      piece.map().put(hash * UNHASH, random.nextLong(3));
      if (random.nextInt(20) == 0) {
        piece.map().remove(hash * UNHASH);
      }
    }
    return piece;
  }

  @Test
  void mapHasTheWordsOfPuttingEachEntry() {
    for (int round = 0; round < 400; round++) {
      int before = capacity();
      int after = round % 4 == 0 ? capacity() : before + (round % 4 == 1 ? 1 : capacity());
      int most = Math.min(before, after);
      Piece old = map(before, random.nextBoolean() ? most : random.nextInt(most));
      Piece expected = empty(MAP, after == before ? after + 1 : after);
      old.map().forEach(expected.map()::put);
      assertBecomes(old, expected);
    }
  }

  @Test
  void ringHasTheWordsOfAddingEachValue() {
    for (int round = 0; round < 400; round++) {
      int before = capacity();
      int after = capacity();
      Piece old = empty(RING, before);
      random.longs(random.nextInt(3 * before)).forEach(old.ring()::add);
      if (round % 10 == 0) {
        old.ring().clear();
      }
      Piece expected = empty(RING, after == before ? after + 1 : after);
      for (int i = 0; i < old.ring().size(); i++) {
        expected.ring().add(old.ring().get(i));
      }
      assertBecomes(old, expected);
    }
  }

  /** Both get the same writes at random places, while another thread fills the resized one. */
  private void assertBecomes(Piece old, Piece expected) {
    Piece resized = old.resizedLike(expected);
    old.memory.free();
    CompletableFuture<Void> sweep = CompletableFuture.runAsync(resized.memory.filler());
    for (int i = 0; i < 20; i++) {
      long index = random.nextLong(expected.state.words().length());
      assertThat(resized.state.words().add(index, 1))
          .isEqualTo(expected.state.words().add(index, 1));
    }
    sweep.join();
    assertThat(resized.memory.hash())
        .as("%s to %s", old.state.shape(), expected.state.shape())
        .isEqualTo(expected.memory.hash());
    resized.memory.scan();
    assertThat(resized.memory.damage()).isEmpty();
    resized.memory.free();
    expected.memory.free();
  }

  @Test
  void largerMapIsNotWaitedFor() {
    assertNotWaitedFor(map(5_000, 3_000), 9_000);
  }

  @Test
  @ExpectedToFail(
      value = "COPY: a smaller capacity for a large map stops both twins",
      withExceptions = KnownBug.class)
  void smallerMapIsNotWaitedFor() {
    KnownBug.shows(
        "the hash of what the change wrote", () -> assertNotWaitedFor(map(5_000, 3_000), 4_000));
  }

  @Test
  void ringIsNotWaitedFor() {
    for (int capacity : new int[] {3_000, 9_000}) {
      Piece old = empty(RING, 5_000);
      random.longs(7_000).forEach(old.ring()::add);
      assertNotWaitedFor(old, capacity);
    }
  }

  private static void assertNotWaitedFor(Piece old, int capacity) {
    Piece place = Piece.of(old.state.shape().kind(), capacity, Memory.padded(1));
    Memory resized = old.resizedLike(place).memory;
    try {
      long written = resized.hashOfWrites();
      assertThat(resized.hash()).isNotZero();
      assertThat(written).as("the hash of what the change wrote").isZero();
    } finally {
      List.of(resized, place.memory, old.memory).forEach(Memory::free);
    }
  }
}
