package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.gateway.state.fill.BookedFill;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This build must read the files in which earlier ones kept the fills that they had forgotten. */
class KeptFillsTest extends ScriptedOrder {
  private static final Path KEPT = Path.of("src/test/kept");
  private static final String FILE = "old-fills-000000001";
  private static final int IN_MEMORY = 20_000;
  private static final int ON_DISK = 600;

  static List<Path> kept() throws IOException {
    try (Stream<Path> files = Files.list(KEPT)) {
      return files.sorted().toList();
    }
  }

  private FakeDisk archive() {
    return Objects.requireNonNull(rig.gateways.get(Site.NORTH)).archive();
  }

  @Test
  @EnabledIfSystemProperty(named = "keep", matches = ".+", disabledReason = "it adds a fixture")
  void keepThisBuildsFile() throws IOException {
    String terms = about(id, "");
    rig.venue.call(
        venue -> {
          for (int i = 1; i <= IN_MEMORY + ON_DISK; i++) {
            venue
                .session(login)
                .send("8", "17=E%d|150=F|32=1|31=99|14=%<d|151=1|".formatted(i) + terms);
          }
        });
    rig.await(() -> filled(id) == IN_MEMORY + ON_DISK);
    rig.world.runFor(12 * SECOND);
    try (DiskFile file = archive().open(FILE)) {
      ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
      file.read(0, bytes);
      Files.write(KEPT.resolve(System.getProperty("keep") + ".fills"), bytes.array());
    }
  }

  @ParameterizedTest
  @MethodSource("kept")
  void everyFillIsReadWithItsTermsAndItsOrder(Path kept) throws IOException {
    FakeDisk disk = archive();
    try (DiskFile file = disk.open(FILE)) {
      file.write(0, ByteBuffer.wrap(Files.readAllBytes(kept)));
    }
    List<BookedFill> fills = new ArrayList<>();
    new FillFiles(disk, FillFiles.Kind.FILLS)
        .read(
            FILE,
            chunk -> {
              assertThat(chunk.start().orElseThrow().number()).isEqualTo(fills.size());
              fills.addAll(chunk.fills());
            });

    assertThat(fills)
        .extracting(BookedFill::id)
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, ON_DISK).mapToObj(i -> "E" + i).toList());
    assertThat(fills)
        .allMatch(fill -> fill.stands() && fill.quantity() == 1 && fill.price() == 990_000)
        .allMatch(fill -> fill.order().kind == Order.Kind.NEW)
        .allMatch(fill -> fill.order().id == OrderIds.parse(id).id());
  }
}
