package dev.twinlane.gateway.state.login;

import dev.twinlane.gateway.state.table.LongMap;

/** A login's unanswered requests by who has asked for them, each in the order of their numbers. */
final class RequestIndex {
  private final LongMap<LongMap<AwaitedRequest>> intents = new LongMap<>();
  private final LongMap<LongMap<AwaitedRequest>> own = new LongMap<>();
  private final LongMap<AwaitedRequest> allOwn = new LongMap<>();
  private int strategies;

  /** Returns how many strategies have an intent here. */
  int strategies() {
    return strategies;
  }

  void add(AwaitedRequest one) {
    boolean isOwn = one.request().isOwn();
    LongMap<AwaitedRequest> some = of(isOwn ? own : intents, one.order().root.strategy);
    strategies += !isOwn && some.isEmpty() ? 1 : 0;
    some.put(one.request().number(), one);
    if (isOwn) {
      allOwn.put(one.request().number(), one);
    }
  }

  void remove(AwaitedRequest one) {
    boolean isOwn = one.request().isOwn();
    LongMap<AwaitedRequest> some = of(isOwn ? own : intents, one.order().root.strategy);
    some.removeKey(one.request().number());
    strategies -= !isOwn && some.isEmpty() ? 1 : 0;
    if (isOwn) {
      allOwn.removeKey(one.request().number());
    }
  }

  LongMap<AwaitedRequest> intentsOf(int strategy) {
    return of(intents, strategy);
  }

  /** Returns the gateway's own requests for a strategy's orders. */
  LongMap<AwaitedRequest> ownFor(int strategy) {
    return of(own, strategy);
  }

  LongMap<AwaitedRequest> allOwn() {
    return allOwn;
  }

  private static LongMap<AwaitedRequest> of(LongMap<LongMap<AwaitedRequest>> all, int strategy) {
    LongMap<AwaitedRequest> some = all.get(strategy);
    if (some == null) {
      some = new LongMap<>();
      all.put(strategy, some);
    }
    return some;
  }
}
