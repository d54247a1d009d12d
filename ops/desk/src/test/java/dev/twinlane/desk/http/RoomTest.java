package dev.twinlane.desk.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyRoomTest {
  @Test
  void largeRequestsTakeTurnsAndOneBeyondTheLimitGoesAlone() {
    BodyRoom room = new BodyRoom(16);
    List<Integer> started = new ArrayList<>();
    for (int bytes : List.of(8, 7, 20, 1)) {
      room.take(bytes, () -> started.add(bytes));
    }
    assertThat(started).containsExactly(8, 7);
    room.giveBack(8);
    assertThat(started).containsExactly(8, 7);
    room.giveBack(7);
    assertThat(started).containsExactly(8, 7, 20);
    room.giveBack(20);
    assertThat(started).containsExactly(8, 7, 20, 1);
  }
}
