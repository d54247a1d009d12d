package dev.twinlane.evidence;

import dev.twinlane.evidence.check.Verdict;
import java.util.ArrayList;
import java.util.List;

/**
 * What the checker found.
 *
 * @param verdicts on P1 to P9, in order, and then on halts if there were any
 * @param unsettled why the cluster did not settle, or empty if it did
 * @param summary the main figures, as lines for a person
 */
public record Judgement(List<Verdict> verdicts, String unsettled, List<String> summary) {
  /** Returns whether the cluster settled and every promise held. */
  public boolean passed() {
    return unsettled.isEmpty() && verdicts.stream().allMatch(Verdict::held);
  }

  /** Returns the verdicts, the figures and the result, ready to print. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (Verdict verdict : verdicts) {
      String word = verdict.held() ? "held  " : "BROKEN";
      lines.add(verdict.promise() + " " + word + " " + verdict.title());
      lines.add("          " + verdict.reason());
    }
    lines.add("");
    lines.addAll(summary);
    if (!unsettled.isEmpty()) {
      lines.add("The cluster did not settle: " + unsettled);
    }
    lines.add(passed() ? "PASS: every promise held." : "FAIL");
    return lines;
  }
}
