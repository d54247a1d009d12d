package dev.twinlane.evidence;

import dev.twinlane.evidence.check.Verdict;
import java.util.ArrayList;
import java.util.List;

/**
 * What the checker found.
 *
 * @param verdicts on P1 to P9, in order, and then on halts if there were any
 * @param unsettled why the cluster did not settle, or empty if it did
 * @param expiries a sentence that counts the intents that expired, or empty if P9 was not judged
 * @param summary the main figures, as lines for a person
 */
public record Judgement(
    List<Verdict> verdicts, String unsettled, String expiries, List<String> summary) {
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
    lines.add(result("FAIL."));
    return lines;
  }

  /** Returns the last line, which begins with the given words unless the run passed. */
  public String result(String failure) {
    return ((passed() ? "PASS: every promise held." : failure.strip()) + " " + expiries).strip();
  }
}
