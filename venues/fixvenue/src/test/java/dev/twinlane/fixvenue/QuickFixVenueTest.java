package dev.twinlane.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.DataDictionary;
import quickfix.Message;

class QuickFixVenueTest extends EitherEngine {
  @Override
  VenueRules.Engine engine() {
    return VenueRules.Engine.QUICKFIX;
  }

  @ParameterizedTest
  @CsvSource({
    "FIX.4.2, '', FIX42.xml, 59=7, 150=2",
    "FIXT.1.1, ' 1137=9', FIX50SP2.xml, 20=0, 150=F"
  })
  void eachVersionIsHeldToItsOwnDictionaryBothWays(
      String version, String logon, String dictionary, String foreign, String fill)
      throws Exception {
    start(VenueRules.plain(engine()).speaking(version));
    venue.open();
    List<String> replies = new ArrayList<>();
    try (Client orders = new Client(port, "ORDERS")) {
      orders.version = version;
      orders.next = 1;
      orders.send("A", "98=0 108=30" + logon);
      orders.await(" 35=A ");
      orders.send("D", "11=x 21=1 " + LOW_BID + " " + foreign);
      assertThat(orders.await(" 45=2 ")).contains(" 35=3 ");
      orders.send("D", "11=a 21=1 7928=1 " + LOW_BID);
      replies.add(orders.await(" 150=0 "));
      orders.send("H", "11=a 55=AAA 54=1");
      replies.add(orders.await(" 17=0 "));
      orders.send("G", "11=b 41=a 21=1 55=AAA 54=1 60=NOW 38=10 40=2 44=99999");
      replies.add(orders.await(" 150=5 "));
      replies.add(orders.await(" " + fill + " "));
    }
    DataDictionary body = new DataDictionary(dictionary);
    DataDictionary header = logon.isEmpty() ? body : new DataDictionary("FIXT11.xml");
    for (String reply : replies) {
      Message message = new Message();
      message.fromString(reply.replace(' ', '\1'), header, body, true);
      body.validate(message, true);
    }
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
