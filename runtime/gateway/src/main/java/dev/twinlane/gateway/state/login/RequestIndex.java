package dev.twinlane.gateway.state.login;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** A login's unanswered requests by who has asked for them, each in the order of their numbers. */
final class RequestIndex {
  private final Int2ObjectHashMap<TreeMap<Long, AwaitedRequest>> intents =
      new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<TreeMap<Long, AwaitedRequest>> own = new Int2ObjectHashMap<>();
  private final TreeMap<Long, AwaitedRequest> allOwn = new TreeMap<>();

  void add(AwaitedRequest one) {
    (one.request().isOwn() ? own : intents)
        .computeIfAbsent(one.order().root.strategy, any -> new TreeMap<>())
        .put(one.request().number(), one);
    if (one.request().isOwn()) {
      allOwn.put(one.request().number(), one);
    }
  }

  void remove(AwaitedRequest one) {
    (one.request().isOwn() ? own : intents)
        .get(one.order().root.strategy)
        .remove(one.request().number());
    allOwn.remove(one.request().number());
  }

  NavigableMap<Long, AwaitedRequest> intentsOf(int strategy) {
    return Objects.requireNonNullElse(intents.get(strategy), Collections.emptyNavigableMap());
  }

  /** Returns the gateway's own requests for a strategy's orders. */
  NavigableMap<Long, AwaitedRequest> ownFor(int strategy) {
    return Objects.requireNonNullElse(own.get(strategy), Collections.emptyNavigableMap());
  }

  NavigableMap<Long, AwaitedRequest> allOwn() {
    return allOwn;
  }
}
