package dev.twinlane.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.agrona.concurrent.UnsafeBuffer;

class SegmentScannerTest {
  @Property(seed = "1", tries = 400)
  void findsExactlyTheBatchesThatDamageDidNotTouch(
      @ForAll @Size(min = 1, max = 30) List<@IntRange(max = 9_000) Integer> lengths,
      @ForAll @IntRange(max = 5) int faults,
      @ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    byte[] sound = new byte[Limits.blocks(lengths.size() * 9_100)];
    int[] starts = new int[lengths.size() + 1];
    for (int i = 0; i < lengths.size(); i++) {
      byte[] payload = new byte[lengths.get(i)];
      random.nextBytes(payload);
      BatchView batch =
          new BatchView().wrap(sound, starts[i]).place(1 + 3L * i, 3, 1, i == 0 ? 0 : 1);
      starts[i + 1] =
          starts[i] + batch.seal(0, 0, new UnsafeBuffer(payload), 0, payload.length).size();
    }
    byte[] file = sound.clone();
    for (int i = 0; i < faults; i++) {
      int at = random.nextInt(starts[lengths.size()]);
      if (random.nextBoolean()) {
        file[at] ^= (byte) (1 << random.nextInt(8));
      } else {
        Arrays.fill(file, at & -512, (at & -512) + 512, (byte) 0);
      }
    }
    int size = random.nextInt(4) == 0 ? random.nextInt(file.length) : file.length;

    List<Long> untouched =
        IntStream.range(0, lengths.size())
            .filter(
                i ->
                    starts[i + 1] <= size
                        && Arrays.equals(
                            file, starts[i], starts[i + 1], sound, starts[i], starts[i + 1]))
            .mapToObj(i -> 1 + 3L * i)
            .toList();
    assertThat(scan(Arrays.copyOf(file, size))).isEqualTo(untouched);
  }

  @Property(seed = "2", tries = 200)
  void findsNothingInNoise(@ForAll @Size(max = 10_000) byte[] noise) throws IOException {
    assertThat(scan(noise)).isEmpty();
  }

  @Property(seed = "3")
  void nameSaysAllThereIsToKnowOfASegment(
      @ForAll @IntRange(min = 1) int first,
      @ForAll @IntRange int term,
      @ForAll boolean base,
      @ForAll String junk) {
    String name = new Segment("lane3", 5, first, term, base).name;
    Segment parsed = Segment.parse(name).orElseThrow();

    assertThat(List.of(parsed.serial, parsed.first, parsed.previousTerm))
        .containsExactly(5L, (long) first, (long) term);
    assertThat(parsed.base).isEqualTo(base);
    assertThat(Segment.parse(name + "." + junk)).isEmpty();
  }

  private static List<Long> scan(byte[] content) throws IOException {
    FakeDisk disk = new FakeVolume(0).directory("log");
    try (DiskFile file = disk.open("segment")) {
      file.write(0, ByteBuffer.wrap(content));
    }
    List<Long> found = new ArrayList<>();
    SegmentScanner scanner = new SegmentScanner(Disk.BLOCK_BYTES);
    scanner.start(new Segment.Spot(1, 0), Long.MAX_VALUE);
    try (DiskFile file = disk.openDirect("segment")) {
      for (BatchView batch = scanner.next(file); batch != null; batch = scanner.next(file)) {
        found.add(batch.firstPosition());
      }
    }
    return found;
  }
}
