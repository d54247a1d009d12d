package dev.twinlane.admin.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.server.Json;
import dev.twinlane.wire.Entry.Change.Action;
import org.junit.jupiter.api.Test;

class EditTest {
  @Test
  void aRouteDoesWhatItsNameSays() {
    assertThat(edit("").as("rollback").action()).isEqualTo(Action.ROLLBACK);
    assertThat(edit(", 'positions': []").as("set-positions").action())
        .isEqualTo(Action.SET_POSITIONS);
    assertThat(edit(", 'positions': []").as("set").action()).isEqualTo(Action.REVISE);
  }

  @Test
  void anEditThatLacksItsOwnPartOrHasAnothersIsRefused() {
    assertThatThrownBy(() -> edit("").as("set-positions")).hasMessageContaining("needs positions");
    assertThatThrownBy(() -> edit("").as("upgrade")).hasMessageContaining("needs a jar");
    assertThatThrownBy(() -> edit(", 'rollback': true").as("set"))
        .hasMessageContaining("only rollback");
    assertThatThrownBy(() -> edit(", 'positions': ['S1=1@2']").as("set"))
        .hasMessageContaining("only set-positions");
  }

  private static Edit edit(String parts) {
    String json = ("{'strategy': 'dip'" + parts + "}").replace('\'', '"');
    return Json.parse(json.getBytes(UTF_8), Edit.class);
  }
}
