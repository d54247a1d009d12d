package dev.twinlane.desk.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomTest {
  @Test
  void aUserBeyondItsShareHoldsUpOnlyItself() {
    Room room = new Room(16, 0, 4);
    List<String> started = new ArrayList<>();
    for (String user : List.of("pat", "pat", "pat", "pat", "pat", "ann")) {
      room.take(user, 4, () -> started.add(user));
    }

    assertThat(started).containsExactly("pat", "ann");
  }

  @Test
  void aFullRoomStillTakesWhatEachUserIsAssuredOf() {
    Room room = new Room(8, 1, 8);

    assertThat(room.tryTake("vic", 8)).isTrue();
    assertThat(room.tryTake("vic", 1)).isFalse();
    assertThat(room.tryTake("ann", 1)).isTrue();
    assertThat(room.tryTake("ann", 1)).isFalse();
  }

  @Test
  void largeRequestsTakeTurnsAndOneBeyondTheLimitGoesAlone() {
    Room room = new Room(16, 0, 16);
    List<Integer> started = new ArrayList<>();
    for (int bytes : List.of(8, 7, 20, 1)) {
      room.take("ann", bytes, () -> started.add(bytes));
    }
    assertThat(started).containsExactly(8, 7);
    room.giveBack("ann", 8);
    assertThat(started).containsExactly(8, 7);
    room.giveBack("ann", 7);
    assertThat(started).containsExactly(8, 7, 20);
    room.giveBack("ann", 20);
    assertThat(started).containsExactly(8, 7, 20, 1);
  }
}
