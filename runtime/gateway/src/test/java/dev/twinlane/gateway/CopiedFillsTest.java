package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An order's login hears its whole story, and another only its fills. Either may be ahead. */
class CopiedFillsTest extends ScriptedOrder {
  private final Queue<String> all = new ArrayDeque<>();
  private final Queue<String> copies = new ArrayDeque<>();
  private final List<Trade> standing = new ArrayList<>();
  private long leaves = 100;

  private record Trade(int id, long quantity) {}

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theBooksEndAsTheVenues(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    accept();
    for (int steps = random.nextInt(3, 9); steps > 0 && leaves > 0; steps--) {
      rig.world.runFor(random.nextInt(2) * Rig.MS);
      trade(random);
    }
    List<String> order = new ArrayList<>();
    int copiesInFour = random.nextInt(1, 5);
    while (!all.isEmpty() || !copies.isEmpty()) {
      boolean copy = all.isEmpty() || (!copies.isEmpty() && random.nextInt(4) < copiesInFour);
      String fields = (copy ? copies : all).remove();
      order.add((copy ? "copy " : "") + fields);
      rig.send(copy ? otherLogin : login, "8", about(id, fields));
    }
    rig.world.runFor(3 * Rig.SECOND);
    assertThat(rig.node(Site.NORTH).alarms()).as("%s", order).isEmpty();
    assertThat(filled(id)).as("%s", order).isEqualTo(total());
    assertThat(story).as("%s", order).last().asString().endsWith("leaves " + leaves);
  }

  private void trade(SplittableRandom random) {
    if (standing.isEmpty() || random.nextInt(5) < 3) {
      long quantity = Math.min(leaves, 10L * random.nextInt(1, 5));
      leaves -= quantity;
      copies.add(tell("150=F|", quantity));
    } else {
      Trade old = standing.remove(random.nextInt(standing.size()));
      long kept = random.nextBoolean() ? 0 : old.quantity * (1 + random.nextInt(3)) / 2;
      leaves += random.nextBoolean() ? 0 : Math.max(0, old.quantity - kept);
      tell((kept == 0 ? "150=H|19=" : "150=G|19=") + old.id + "|", kept);
    }
  }

  private String tell(String kind, long quantity) {
    if (quantity > 0) {
      standing.add(new Trade(all.size(), quantity));
    }
    String fields =
        "17=%d|%s32=%d|31=99|14=%d|151=%d|60=%s|"
            .formatted(
                all.size(), kind, quantity, total(), leaves, FixValues.timestampText(rig.timeNs()));
    all.add(fields);
    return fields;
  }

  private long total() {
    return standing.stream().mapToLong(Trade::quantity).sum();
  }
}
