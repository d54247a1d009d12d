package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;

/**
 * Plays a case of an order state matrix, and checks what the strategy hears.
 *
 * <p>A step is a request, or a message with its ID, ExecType, OrdStatus, CumQty and LeavesQty, and
 * then any fields. X is the order, and Y and Z are its changes. "no" is an OrderCancelReject. Each
 * message has its step's number as its ExecID.
 */
abstract class OrderMatrix extends ScriptedOrder {
  OrderMatrix(FixVersion version) {
    super(Rig.speaking(version));
  }

  void play(String steps, String heard) {
    List<String> ids = new ArrayList<>(List.of(id));
    int number = 0;
    for (String step : List.of(steps.split("; "))) {
      List<String> words = List.of(step.split(" "));
      number++;
      switch (words.get(0)) {
        case "cancel" -> ids.add(rig.place(Order.Kind.CANCEL, id, 0));
        case "replace" -> ids.add(rig.place(Order.Kind.REPLACE, id, Long.parseLong(words.get(1))));
        default -> send(ids.get(step.charAt(0) - 'X'), number, words);
      }
    }
    assertThatTheLoginsGoOn();
    assertThat(rig.lane.reports)
        .map(report -> report.type + " " + report.leavesQuantity)
        .containsExactly(heard.split(", "));
    assertThat(rig.lane.strategy(0).outbox).isEmpty();
    assertThat(rig.status(Site.NORTH).restingOrders()).isEqualTo(heard.endsWith(" 0") ? 0 : 1);
  }

  private void send(String requestId, int number, List<String> words) {
    boolean refusal = words.get(1).equals("no");
    List<String> fields = new ArrayList<>(words.subList(refusal ? 3 : 5, words.size()));
    fields.add("39=" + words.get(2));
    if (!refusal) {
      fields.add(
          "17=%d|150=%s|14=%s|151=%s|31=99"
              .formatted(number, words.get(1), words.get(3), words.get(4)));
    }
    rig.send(login, refusal ? "9" : "8", about(requestId, String.join("|", fields) + "|"));
  }
}
