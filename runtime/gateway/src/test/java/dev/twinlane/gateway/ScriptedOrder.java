package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;

/** An order of 100 that a silent venue has received, and the means to answer it. */
abstract class ScriptedOrder {
  final Rig rig;
  final List<String> story;
  final String id;
  final String login;
  final String otherLogin;

  ScriptedOrder() {
    this(SessionRules.NONE);
  }

  ScriptedOrder(SessionRules rules) {
    this(Rig.scripted(rules, "A", "B"));
  }

  ScriptedOrder(OrderSettings settings) {
    this(Rig.scripted(settings, "A", "B"));
  }

  private ScriptedOrder(Rig scripted) {
    rig = scripted;
    story = rig.lane.story;
    id = rig.place(Order.Kind.NEW, "", 100);
    login = loginOf(id);
    otherLogin = login.equals("A") ? "B" : "A";
  }

  private FakeFixMessage request(String requestId) {
    return rig.market().consumed.stream()
        .filter(message -> message.get(11).equals(requestId))
        .findFirst()
        .orElseThrow();
  }

  private String loginOf(String requestId) {
    return request(requestId).get(49);
  }

  /** Completes a report with a request's ID, symbol and side. */
  String about(String requestId, String fields) {
    return "%s11=%s|55=AAA|54=%s|".formatted(fields, requestId, request(requestId).get(54));
  }

  void report(String requestId, String fields) {
    rig.send(loginOf(requestId), "8", about(requestId, fields));
  }

  void report(String fields) {
    report(id, fields);
  }

  void accept() {
    report("37=V1|150=0|39=0|14=0|151=100|");
  }

  void refuse(FakeFixMessage change, String fields) {
    rig.send(login, "9", "11=%s|41=%s|%s".formatted(change.get(11), change.get(41), fields));
  }

  FakeFixMessage last() {
    return rig.market().consumed.get(rig.market().consumed.size() - 1);
  }

  long filled(String orderId) {
    return Math.abs(rig.lane.filled.getOrDefault(orderId, 0L));
  }

  /** Finishes more orders than the gateway remembers. */
  void forgetEndedOrders() {
    rig.market().answering = true;
    rig.market().rejectRatio = 1;
    for (int i = 0; i < 1030; i++) {
      rig.save(Order.Kind.NEW, "", 1);
    }
    rig.await(() -> rig.lane.strategy(0).outbox.isEmpty());
    rig.market().answering = false;
  }

  void assertThatItIsCancelled(String acceptedId) {
    assertThat(last().text()).contains("35=F|", "|41=" + acceptedId + "|");
    assertThat(rig.status(Site.NORTH).uncancelled()).hasSize(1);
  }

  void assertThatTheLoginsGoOn() {
    rig.world.runFor(5 * SECOND);
    for (String name : List.of("A", "B")) {
      assertThat(rig.login(name).stage()).as(rig.login(name).problem()).isEqualTo(LoginStage.OPEN);
    }
  }

  void awaitStop(String cause) {
    rig.await(() -> rig.login(login).stage() == LoginStage.STOPPED);
    assertThat(rig.login(login).problem()).contains(cause);
  }
}
