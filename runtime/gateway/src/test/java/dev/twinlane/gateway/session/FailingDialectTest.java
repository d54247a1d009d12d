package dev.twinlane.gateway.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.adapter.StandardDialect;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever a dialect throws is a flaw of one message, which stops no more than its login. */
class FailingDialectTest {
  private final FixSettings venue =
      new FixSettings(
          "broker",
          "localhost",
          1,
          false,
          "VENUE",
          List.of("A"),
          List.of("DATA"),
          1,
          List.of(Instrument.named("AAA")));
  private final Tickers tickers = new Tickers(venue, () -> SymbolTable.EMPTY);
  private final FixDialect dialect =
      new StandardDialect() {
        @Override
        public void encode(FixRequest request) {
          throw new AssertionError("an odd lot");
        }

        @Override
        public FixFields decode(FixFields message) {
          throw new StackOverflowError();
        }
      };

  @Test
  void inAReport() {
    ReportMapping mapping = new ReportMapping(venue, tickers, dialect, () -> 4, id -> -1);
    var reader = new ReportReader(mapping, new Transcript(List.of()), "A", alarm -> {});
    assertThatThrownBy(() -> reader.read(tag -> "8", () -> new byte[0], 0))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("StackOverflowError");
  }

  @Test
  void inARequest() {
    var request =
        new Outgoing.StatusRequest(1, "ID", new Outgoing.Subject("ID", "", "maker", new Order()));
    assertThatThrownBy(() -> new OrderMapping(venue, tickers, dialect).encode(request))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("an odd lot");
  }
}
