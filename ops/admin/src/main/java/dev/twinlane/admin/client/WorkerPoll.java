package dev.twinlane.admin.client;

import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Puts one question about every strategy to the workers, and keeps the freshest answers. */
final class WorkerPoll<T, K> {
  /** A worker that takes longer than this has its twin asked too. */
  private static final long PROMPT_NS = 300_000_000L;

  /** One page of a worker's answer. */
  record Page<T>(List<T> items, List<AdminMessage.Age> ages, int next) {}

  /** How to ask from a strategy's number on, and how to read the answer. */
  record Question<T>(
      IntFunction<AdminMessage> ask,
      Function<AdminMessage, @Nullable Page<T>> read,
      ToIntFunction<T> strategy) {}

  private record Found<T>(AgedAnswer<T> aged, long heardNs) {
    AgedAnswer<T> at(long nowNs) {
      return new AgedAnswer<>(
          aged.value(), aged.ageNs() + nowNs - heardNs, aged.lagNs() + nowNs - heardNs);
    }
  }

  private final Operator operator;
  private final Survey survey;
  private final Settings settings;
  private final Question<T> question;
  private final BiFunction<AgedAnswer<T>, String, K> keep;
  private final long deadlineNs;
  private final Set<String> asked = new HashSet<>();
  private final Map<String, Calls.Call> open = new HashMap<>();
  private final Map<Integer, Found<K>> found = new HashMap<>();

  /** {@code keep} takes an answer and the name of its worker, and returns what to hold of it. */
  WorkerPoll(
      Operator operator,
      Survey survey,
      Duration timeout,
      Question<T> question,
      BiFunction<AgedAnswer<T>, String, K> keep) {
    this.keep = keep;
    this.operator = operator;
    this.survey = survey;
    this.question = question;
    settings = operator.config().topology().settings();
    deadlineNs = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Asks some workers, and then the others that could make up for an old or a missing replica.
   * Returns the answers by strategy number, each as old as it is at the end.
   */
  Map<Integer, AgedAnswer<K>> from(List<String> first) {
    long lateNs = System.nanoTime() + PROMPT_NS;
    first.forEach(worker -> ask(worker, 0));
    while (!open.isEmpty() && System.nanoTime() - lateNs < 0) {
      listenUntil(lateNs);
    }
    boolean useful = true;
    while (useful) {
      survey.workers().keySet().stream()
          .filter(worker -> !asked.contains(worker) && couldHelp(worker))
          .forEach(worker -> ask(worker, 0));
      useful = open.keySet().stream().anyMatch(this::couldHelp) && listenUntil(deadlineNs);
    }
    long nowNs = System.nanoTime();
    Map<Integer, AgedAnswer<K>> answers = new HashMap<>();
    found.forEach((strategy, one) -> answers.put(strategy, one.at(nowNs)));
    return answers;
  }

  private boolean couldHelp(String worker) {
    StatusMessage.WorkerStatus status = survey.workers().get(worker);
    return status != null
        && status.replicas().stream()
            .map(replica -> found.get(replica.strategy()))
            .anyMatch(one -> one == null || one.aged.isOld(settings));
  }

  private void ask(String worker, int from) {
    asked.add(worker);
    long leftNs = deadlineNs - System.nanoTime();
    if (leftNs > 0) {
      open.put(worker, operator.start(worker, question.ask.apply(from), Duration.ofNanos(leftNs)));
    }
  }

  /** Takes in the next answers. Returns false once the time is up. */
  private boolean listenUntil(long endNs) {
    CompletableFuture.anyOf(
            open.values().stream().map(Calls.Call::ended).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(false, endNs - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
    Map.copyOf(open)
        .forEach(
            (worker, call) -> {
              if (call.done()) {
                open.remove(worker);
                take(worker, call);
              }
            });
    return System.nanoTime() - endNs < 0;
  }

  private void take(String worker, Calls.Call call) {
    Page<T> page;
    try {
      page = question.read.apply(call.await(AdminMessage.CODEC));
    } catch (IOException silent) {
      return; // The next survey names the worker and the cause.
    }
    if (page == null) {
      return;
    }
    long nowNs = System.nanoTime();
    for (int i = 0; i < page.items.size(); i++) {
      T item = page.items.get(i);
      AgedAnswer<T> aged = AgedAnswer.of(item, page.ages.get(i), survey, Names.laneOf(worker));
      if (!aged.isDated()) {
        continue;
      }
      found.merge(
          question.strategy.applyAsInt(item),
          new Found<>(
              new AgedAnswer<>(keep.apply(aged, worker), aged.ageNs(), aged.lagNs()), nowNs),
          (one, other) -> new Found<>(AgedAnswer.fresher(one.at(nowNs), other.aged), nowNs));
    }
    if (page.next != BooksMessage.Valuations.END) {
      ask(worker, page.next);
    }
  }
}
