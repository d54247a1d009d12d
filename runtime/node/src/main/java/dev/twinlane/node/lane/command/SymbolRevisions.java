package dev.twinlane.node.lane.command;

import static dev.twinlane.node.lane.command.Commands.require;

import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import java.util.Map;

/** Keeps a strategy from taking a symbol up on terms that are out of date. */
final class SymbolRevisions {
  private SymbolRevisions() {}

  static boolean isNew(ChangeEntry.Relisted news, LaneState state) {
    return news.changes().instruments().entrySet().stream()
        .anyMatch(
            one ->
                one.getValue().lineage().revision()
                    > state.symbols.getOrDefault(one.getKey(), Lineage.NONE).revision());
  }

  /** Checks its symbols from an index on. Whoever changes a symbol sees to those that have it. */
  static void requireCurrent(Deployment deployment, int first, LaneState state) {
    int[] symbols = deployment.symbols();
    if (state.symbols.isEmpty() || first >= symbols.length) {
      return;
    }
    Map<Integer, Instrument> known = deployment.instrumentsBySymbol();
    for (int i = first; i < symbols.length; i++) {
      Lineage logged = state.symbols.get(symbols[i]);
      if (logged != null) {
        Instrument terms = known.getOrDefault(symbols[i], Instrument.numbered(symbols[i]));
        require(
            terms.lineage().revision() >= logged.revision(),
            "the symbol "
                + terms.name()
                + " was changed meanwhile"
                + AdminMessage.Command.LOOK_AGAIN);
      }
    }
  }
}
