package dev.twinlane.trail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Records;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

/** A packed volume gives back every byte, whatever its records hold. */
class PackedVolumeTest {
  private static final int[] LENGTHS = {1, 25, Ticks.at(0, 1), Report.BYTES, 200};

  private final TrailFileBuilder draft = new TrailFileBuilder(TrailFileName.Kind.TRAIL, 7, 0);
  private final MutableDirectBuffer record = new ExpandableArrayBuffer();

  @Test
  void anyVolumeComesBackByteForByte() throws IOException {
    PackedVolume packer = new PackedVolume();
    PackedVolume reader = new PackedVolume();
    MutableDirectBuffer image = new ExpandableDirectByteBuffer();
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int length = fill(random, seed < 10 ? seed : random.nextInt(3000));
      reader.packed.putBytes(0, bytes(packer.packed, packer.pack(draft.image())));
      reader.unpack(image);

      assertThat(bytes(image, length)).isEqualTo(bytes(draft.image(), length));
    }
  }

  /** Stored volumes can be read only with the guesses that packed them. */
  @Test
  void aVolumeThatWasStoredEarlierStillOpens() throws IOException {
    int length = fill(new SplittableRandom(1), 400);
    PackedVolume reader = new PackedVolume();
    reader.packed.putBytes(0, Files.readAllBytes(Path.of("src/test/resources/stored.packed")));
    MutableDirectBuffer image = new ExpandableDirectByteBuffer();
    reader.unpack(image);

    assertThat(bytes(image, length)).isEqualTo(bytes(draft.image(), length));
  }

  @Test
  void reportsKeepTheirDetails() throws IOException {
    SplittableRandom random = new SplittableRandom(2);
    Map<Long, Report> logged = new TreeMap<>();
    for (long position = 1; position <= 300; position++) {
      Report report = report(random);
      if (position % 3 != 0) {
        report.details = new Report.Details("E" + position, "\u20ac".repeat(random.nextInt(161)));
      }
      logged.put(position, report);
      int length = report.write(record, Records.body(0));
      draft.take(record, 0, Records.putHeader(record, 0, position, length), position);
    }
    draft.seal();
    PackedVolume packing = new PackedVolume();
    packing.pack(draft.image());
    MutableDirectBuffer image = new ExpandableDirectByteBuffer();
    packing.unpack(image);

    List<Long> visited = new ArrayList<>();
    TrailFile.ReportVisitor check =
        (position, report) -> {
          assertThat(report).usingRecursiveComparison().isEqualTo(logged.get(position));
          return visited.add(position);
        };
    try (TrailFile file = new TrailFile().open(image)) {
      file.reports(101, check);
      assertThat(visited).hasSize(200).startsWith(101L).isSorted();
      visited.clear();
      Report sought = Objects.requireNonNull(logged.get(50L));
      file.find(sought.order.strategy, sought.order.id, check);
      assertThat(visited).contains(50L);
    }
  }

  private int fill(SplittableRandom random, int records) {
    draft.start(1);
    for (int position = 1; position <= records; position++) {
      if (random.nextBoolean()) {
        report(random).write(record, Records.body(0));
        draft.take(record, 0, Records.putHeader(record, 0, position, Report.BYTES), position);
      } else {
        byte[] body = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
        random.nextBytes(body);
        record.putBytes(Records.body(0), body);
        Records.putHeader(record, 0, position, body.length);
        draft.addEntry(record, 0);
      }
    }
    return draft.seal();
  }

  private static Report report(SplittableRandom random) {
    Report report = new Report();
    report.type = random.nextBoolean() ? Report.Type.FILL : Report.Type.ACCEPTED;
    report.sequence = number(random);
    report.timeNs = number(random);
    report.epoch = number(random);
    report.fillQuantity = number(random);
    report.fillPrice = number(random);
    report.leavesQuantity = number(random);
    report.order.id = 1 + random.nextInt(4) + 256L * random.nextInt(200);
    report.order.rootId = random.nextBoolean() ? report.order.id : 1 + 256L * random.nextInt(200);
    report.order.strategy = random.nextInt(3);
    report.order.symbol = random.nextInt(5);
    report.order.quantity = number(random);
    report.order.price = number(random);
    report.order.causeTimeNs = number(random);
    report.order.maxAgeNs = number(random);
    return report;
  }

  private static long number(SplittableRandom random) {
    return random.nextLong() >> random.nextInt(64);
  }

  private static byte[] bytes(DirectBuffer buffer, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(0, bytes);
    return bytes;
  }
}
