package dev.twinlane.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuickFixVenueTest extends EitherEngine {
  @Override
  VenueRules.Engine engine() {
    return VenueRules.Engine.QUICKFIX;
  }

  @Test
  void journalOfAnEarlierReleaseIsTakenOver() throws IOException {
    start(0);
    venue.open();
    try (Client orders = new Client(port, "ORDERS", 1)) {
      orders.send("D", "11=" + ID + " 55=AAA 54=1 60=NOW 38=10 40=2 44=99999");
      orders.await(" 39=2 ");
    }
    venue.close();
    List<String> before = record();
    List<VenueEvent> events = new ArrayList<>();
    new VenueJournal(directory, (event, offset) -> events.add(event)).close();
    StringBuilder lines = new StringBuilder();
    for (VenueEvent event : events) {
      lines.append(new String(Json.compact(event), StandardCharsets.UTF_8)).append('\n');
    }
    Files.delete(directory.resolve(VenueJournal.FILE));
    Files.writeString(directory.resolve("journal.jsonl"), lines + "{\"torn");

    start(0);

    assertThat(record()).hasSize(1).isEqualTo(before);
  }
}
