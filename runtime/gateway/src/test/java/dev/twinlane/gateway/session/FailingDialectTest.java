package dev.twinlane.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.adapter.FixDialect;
import dev.twinlane.adapter.FixFields;
import dev.twinlane.adapter.FixRequest;
import dev.twinlane.adapter.StandardDialect;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import java.util.Map;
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
    assertThatThrownBy(() -> readerOf(dialect).read(tag -> "8", () -> new byte[0], in -> 0))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("StackOverflowError");
  }

  @Test
  void inATypeOfTheVenuesOwnButNotInANotice() {
    assertThat(readerOf(dialect).onFlaw(tag -> "UCC", "it threw")).isEqualTo("it threw");
    assertThat(readerOf(dialect).onFlaw(tag -> "B", "it threw")).isEmpty();
  }

  @Test
  void aTimeThatOnlyTheDialectCanReadIsNoFlaw() {
    Map<Integer, String> report = Map.of(35, "8", 150, "0", 14, "0", 151, "9", 60, "in seconds");
    FixDialect translating =
        new StandardDialect() {
          @Override
          public FixFields decode(FixFields message) {
            return tag -> tag == 60 ? "19700101-00:00:07.000" : message.text(tag);
          }
        };
    assertThat(
            readerOf(translating)
                .read(
                    tag -> report.getOrDefault(tag, ""),
                    () -> new byte[0],
                    in -> FixValues.timestampNs(in.text(60))))
        .map(Execution::timeNs)
        .contains(7_000_000_000L);
  }

  private ReportReader readerOf(FixDialect one) {
    ReportMapping mapping = new ReportMapping(venue, tickers, one, () -> 4, id -> -1);
    return new ReportReader(mapping, new Transcript(List.of()), "A", alarm -> {});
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
