package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.FormerSummaries.WordedAgreement;
import dev.twinlane.node.lane.state.FormerSummaries.WordedDecision;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerSummariesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NONE | ''
          ASKED | an operator asked
          DIFFERED | its replicas differed at position 417
          NOT_DETERMINISTIC | its replicas differ even when rebuilt: it is not deterministic
          RECHECKING | its replicas differ even when rebuilt: it is not deterministic. They are rebuilt once more, since a site cannot keep their log
          AGREED_AGAIN | it seemed not deterministic. Its replicas agree again, and `rebuild` lets it trade
          ABANDONED | it was retired, and the log to rebuild it is gone
          """)
  void aSuspensionInWordsKeepsItsMeaning(Suspension meant, String words) {
    var former = new WordedAgreement(1, 2, 3, words, List.of(), Optional.of(Site.SOUTH));

    Agreement read =
        Codec.of(Agreement.class).fromBytes(Codec.of(WordedAgreement.class).toBytes(former));

    long differedAt = meant == Suspension.DIFFERED ? 417 : 0;
    assertThat(read)
        .isEqualTo(new Agreement(1, 2, 3, meant, differedAt, List.of(), former.alone()));
  }

  @Test
  void aDecisionInWordsKeepsItsMeaning() {
    check(new Entry.ReduceOnly("*", true, false, ""), "reduce-only of", "*", "was begun");
    check(
        new Entry.Handover(Site.NORTH, 2, false), "the handover of north worker", "2", "was ended");
    check(
        new Entry.Handover(Site.SOUTH, 0, true), "the handover of south worker", "*", "was begun");
    check(
        new Entry.Maintenance(Site.SOUTH, 0, true, ""),
        "the maintenance of",
        "south.log",
        "was begun");
    check(new Entry.DrainWorker(3, true), "the drain of worker", "3", "was begun");
    check(new Entry.Move(7, 12), "strategy", "7", "was sent to worker 12");
    check(new Entry.SiteGone(Site.NORTH), "site", "north", "was declared gone");
    check(new Entry.SiteBack(Site.NORTH), "site", "north", "came back");
  }

  private static void check(Entry entry, String topic, String scope, String effect) {
    byte[] former =
        Codec.of(WordedDecision.class).toBytes(new WordedDecision(topic, scope, effect, "", 9));
    assertThat(Decision.of(entry, 9)).contains(Codec.of(Decision.class).fromBytes(former));
  }
}
