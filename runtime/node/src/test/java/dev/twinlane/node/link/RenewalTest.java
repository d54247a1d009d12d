package dev.twinlane.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.MalformedException;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.agrona.ExpandableArrayBuffer;

class RenewalTest {
  private static final int STRATEGIES = 500;

  @Property(seed = "1", tries = 200)
  void keepsEachStrategysDelayAndNoneOfTheLastRenewals(
      @ForAll Map<@IntRange(max = STRATEGIES) Integer, @LongRange(max = 3) Long> delaysNs) {
    Renewal sent = new Renewal();
    sent.delayNs = 1;
    delaysNs.forEach(sent::addReady);
    sent.addEarly(3, 7);
    ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    int length = sent.write(frame);
    Renewal read = new Renewal();
    read.addReady(STRATEGIES + 1, 9);
    read.addEarly(4, 7);
    read.read(frame, 0, length);

    assertThat(read.early(3, 7)).isTrue();
    assertThat(read.early(3, 8)).isFalse();
    assertThat(read.early(4, 7)).isFalse();
    for (int strategy = 0; strategy <= STRATEGIES + 1; strategy++) {
      assertThat(read.ready(strategy)).isEqualTo(delaysNs.containsKey(strategy));
      assertThat(read.delayNs(strategy)).isEqualTo(delaysNs.getOrDefault(strategy, 1L));
    }
    assertThatThrownBy(() -> read.read(frame, 0, length - 1))
        .isInstanceOf(MalformedException.class);
  }
}
