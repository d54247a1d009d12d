package dev.twinlane.node.admin;

import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.engine.insight.StateDump;
import dev.twinlane.engine.insight.StrategyLog;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Tag;
import java.util.List;

/** How an operator looks into one replica at a worker. */
public sealed interface InsightMessage {
  String SERVICE = "insight";

  Codec<InsightMessage> CODEC = Codec.of(InsightMessage.class);

  /** What was read from a replica. */
  sealed interface Reading extends InsightMessage {
    AdminMessage.Age age();
  }

  @Tag(16)
  record GetNotes(int strategy) implements InsightMessage {}

  /** What a strategy has logged and set its gauges to, as of {@code position}. */
  @Tag(17)
  record Notes(
      long position,
      AdminMessage.Age age,
      List<StrategyLog.Line> lines,
      List<Gauges.Reading> gauges)
      implements Reading {}

  /** See {@link StateDump#of}. */
  @Tag(18)
  record GetState(int strategy, String name, long from) implements InsightMessage {
    public GetState {
      if (from < 0) {
        throw new BadInputException("state is read from cell 0 or a later one");
      }
    }
  }

  @Tag(19)
  record State(long position, AdminMessage.Age age, StateDump dump) implements Reading {}

  /** {@code wrong} says that the request is at fault, so that the twin would refuse it too. */
  @Tag(20)
  record Refusal(String cause, boolean wrong) implements InsightMessage {}
}
