package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.About;
import dev.twinlane.io.Event;
import org.junit.jupiter.api.Test;

class RecentEventsTest {
  private final RecentEvents events = new RecentEvents();

  @Test
  void kindThatFloodsIsRationedAndCountedWhileOthersPass() {
    for (int i = 0; i < 1000; i++) {
      add(Event.Kind.PAUSE, "pause " + i, 1);
    }
    assertThat(events.count()).isEqualTo(RecentEvents.ALLOWANCE);
    assertThat(add(Event.Kind.ELECTION, "leading", 2)).isEqualTo("leading");
    assertThat(add(Event.Kind.PAUSE, "later", 1 + RecentEvents.PERIOD_NS))
        .isEqualTo("later (936 earlier events of this kind were left out)");
  }

  @Test
  void askerGetsWhatItLacksAsFarAsItIsKept() {
    for (int i = 1; i <= 300; i++) {
      add(Event.Kind.GRANT, "grant " + i, i * RecentEvents.PERIOD_NS);
    }
    assertThat(events.after(298)).extracting(Event::text).containsExactly("grant 299", "grant 300");
    assertThat(events.after(0)).hasSize(RecentEvents.KEPT);
    assertThat(events.after(Long.MIN_VALUE)).hasSize(RecentEvents.KEPT);
    assertThat(events.after(300)).isEmpty();
    assertThat(events.after(Long.MAX_VALUE)).isEmpty();
  }

  private String add(Event.Kind kind, String text, long nowNs) {
    return events.add(new Event(0, kind, About.NONE, text), nowNs);
  }
}
