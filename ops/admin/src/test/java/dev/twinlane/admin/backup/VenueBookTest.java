package dev.twinlane.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenueBookTest {
  private static final String SOUND = "strategy,symbol,quantity,price\na,1,-300,12.5\na,2,7,1\n";

  private static final Deployment DEPLOYMENT =
      new Deployment(
          0,
          "a",
          0,
          Site.NORTH,
          1,
          "",
          "",
          Map.of(),
          new int[] {1, 2},
          0,
          Deployment.Limits.DEFAULTS);

  @TempDir Path directory;

  @Test
  void symbolThatTheVenueLeavesOutIsFlat() throws IOException {
    List<Holding> books =
        List.of(new Holding(1, -300, 0, 0), new Holding(2, 5, 0, 0), new Holding(3, 9, 0, 0));

    assertThat(read(SOUND).differences("a", books))
        .containsExactly("2: the copy holds 5, the venue 7", "3: the copy holds 9, the venue 0");
  }

  @Test
  void fileAsASpreadsheetSavesItReadsLikeACleanOne() throws IOException {
    List<Holding> books = List.of(new Holding(1, -1300, 0, 0), new Holding(2, 7, 0, 0));
    for (String text :
        List.of(
            "strategy,symbol,quantity,price\na,1,1300-,1.25E+01\na,2,7,1\n",
            "strategy,symbol,side,quantity,price\na,1,short,1300,12.5\na,2,long,7,1\n",
            "strategy,Ticker,B/S,Qty,price\na,1,S,1300,12.5\na,2,B,7,1\na Total,,,1307,\n",
            "Strategy,SYMBOL,Quantity,Price\na,1,-1300.0,12.5\n,,,\n\na,2,7,1\n",
            "\ufeffstrategy;symbol;quantity;price\r\na;1;-1.300,00;12,5\r\n;;;\r\na;2;+7;1\r\n",
            "Positions\n\nprice\tquantity\tsymbol\tstrategy\n12.50\t(1300)\t1\ta\n1\t7\t2\ta",
            "\"strategy\", \"symbol\",quantity,price,\na,1,\"-1,300\",12.500,\na,2,7,1,\n")) {
      VenueBook venue = read(text);
      assertThat(venue.differences("a", books)).as(text).isEmpty();
      assertThat(venue.positions(DEPLOYMENT).get(0).price()).as(text).isEqualTo(125_000);
    }
  }

  @Test
  void numberThatReadsTwoWaysIsRefused() {
    assertThatThrownBy(() -> read("strategy;symbol;quantity;price\na;1;1.000;5\n"))
        .hasMessageContaining(":2: the quantity 1.000 could be 1 or 1000");
    assertThatThrownBy(() -> read(SOUND + "a,3,0.5,1\n")).hasMessageContaining("a whole number");
  }

  @Test
  void mistakeNamesItsLine() {
    assertThatThrownBy(() -> read(SOUND + "a,1,5,1\n")).hasMessageContaining(":4: a has that");
    assertThatThrownBy(() -> read(SOUND + "b,1,5,1\n")).hasMessageContaining(":4: the copy has no");
    assertThatThrownBy(() -> read(SOUND + "a,3,5\n")).hasMessageContaining(":4: it has another");
    assertThatThrownBy(() -> read("a,1,5,1\n")).hasMessageContaining("its header must name");
  }

  @Test
  void garbledFileIsReadOrRefusedByName() throws IOException {
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      StringBuilder text = new StringBuilder(SOUND);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        String piece =
            List.of(",", "\"", "\n", "-", ".", "", "99999999999", "e").get(random.nextInt(8));
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(3), piece);
      }
      try {
        read(text.toString());
      } catch (BadInputException e) {
        assertThat(e).hasMessageContaining("venue.csv");
        refused++;
      }
    }
    assertThat(refused).isBetween(1000, 1999);
  }

  private VenueBook read(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("venue.csv"), text);
    return new VenueBook(file, Set.of("a"), SymbolNames.orNumbers(null));
  }
}
