package dev.twinlane.node.admin;

import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.engine.insight.StateDump;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import java.util.List;

/** How an operator looks into one replica at a worker. */
public sealed interface InsightMessage {
  String SERVICE = "insight";

  Codec<InsightMessage> CODEC =
      new Codec<>(
          InsightMessage.class,
          16,
          List.of(GetNotes.class, Notes.class, GetState.class, State.class, Refusal.class));

  /** What was read from a replica. */
  sealed interface Reading extends InsightMessage {
    AdminMessage.Age age();
  }

  record GetNotes(int strategy) implements InsightMessage {}

  /** What a strategy has logged and set its gauges to, as of {@code position}. */
  record Notes(
      long position,
      AdminMessage.Age age,
      List<StrategyLog.Line> lines,
      List<Gauges.Reading> gauges)
      implements Reading {}

  /** See {@link StateDump#of}. */
  record GetState(int strategy, String name, long from) implements InsightMessage {
    public GetState {
      if (from < 0) {
        throw new BadInputException("state is read from cell 0 or a later one");
      }
    }
  }

  record State(long position, AdminMessage.Age age, StateDump dump) implements Reading {}

  /** {@code wrong} says that the request is at fault, so that the twin would refuse it too. */
  record Refusal(String cause, boolean wrong) implements InsightMessage {}
}
