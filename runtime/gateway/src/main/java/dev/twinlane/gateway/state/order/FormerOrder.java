package dev.twinlane.gateway.state.order;

import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.io.Since;
import java.util.List;

/** An order as summaries store it up to cluster version 4. Later ones hold {@link OrderRecords}. */
record FormerOrder(
    byte[] root,
    String strategy,
    String login,
    List<String> ids,
    String venueId,
    long filledQuantity,
    long leavesQuantity,
    long price,
    long wantedLeaves,
    boolean doomed,
    boolean ended,
    boolean recounted,
    long vanishedNs,
    boolean pendingNew,
    List<Request> requests,
    boolean chainBroken,
    @Since(2) boolean recalled,
    @Since(2) boolean presumedEnded,
    @Since(2) String spelling,
    @Since(2) String shownId,
    @Since(2) long owedQuantity,
    @Since(2) long promisedQuantity,
    @Since(2) boolean asked,
    @Since(2) int refusals,
    @Since(2) List<Agenda.Due> agenda,
    @Since(2) int cancelsSent,
    @Since(2) String account,
    @Since(2) String ticker,
    @Since(2) long copiedUpToNs,
    @Since(2) String copiedId,
    @Since(2) String settledId) {

  record Request(long number, String id, byte[] intent, long epoch, long sentNs) {
    static Request of(LiveOrder.Request one) {
      return new Request(
          one.number(), one.id(), OrderBytes.of(one.intent()), one.epoch(), one.sentNs());
    }

    LiveOrder.Request load() {
      return new LiveOrder.Request(number, id, OrderBytes.read(intent), epoch, sentNs);
    }
  }

  static FormerOrder of(LiveOrder order) {
    return new FormerOrder(
        OrderBytes.of(order.root),
        order.strategy,
        order.login.name(),
        List.copyOf(order.ids),
        order.venueId,
        order.filledQuantity,
        order.leavesQuantity,
        order.price,
        order.wantedLeaves,
        order.doomed,
        order.ended,
        order.recounted,
        order.vanishedNs,
        order.pendingNew,
        order.requests.stream().map(Request::of).toList(),
        order.chainBroken,
        order.recalled,
        order.presumedEnded,
        order.spelling,
        order.shownId,
        order.owedQuantity,
        order.promisedQuantity,
        order.asked,
        order.refusals,
        order.dueNs.entrySet().stream()
            .map(due -> new Agenda.Due(due.getKey(), due.getValue()))
            .toList(),
        order.cancelsSent,
        order.account,
        order.ticker,
        order.copiedUpToNs,
        order.copiedId,
        order.settledId);
  }

  LiveOrder load(Login on) {
    LiveOrder order = new LiveOrder(OrderBytes.read(root), ids.get(0), strategy, on);
    order.ids.addAll(ids.subList(1, ids.size()));
    requests.forEach(request -> order.requests.add(request.load()));
    agenda.forEach(due -> order.setDue(due.task(), due.timeNs()));
    order.venueId = venueId;
    order.filledQuantity = filledQuantity;
    order.leavesQuantity = leavesQuantity;
    order.price = price;
    order.wantedLeaves = wantedLeaves;
    order.doomed = doomed;
    order.ended = ended;
    order.recounted = recounted;
    order.vanishedNs = vanishedNs;
    order.pendingNew = pendingNew;
    order.chainBroken = chainBroken;
    order.recalled = recalled;
    order.presumedEnded = presumedEnded;
    order.spelling = spelling;
    order.shownId = shownId;
    order.owedQuantity = owedQuantity;
    order.promisedQuantity = promisedQuantity;
    order.asked = asked;
    order.refusals = refusals;
    order.cancelsSent = cancelsSent;
    order.account = account;
    order.ticker = ticker;
    order.copiedUpToNs = copiedUpToNs;
    order.copiedId = copiedId;
    order.settledId = settledId;
    return order;
  }
}
