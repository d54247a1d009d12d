package dev.twinlane.evidence.check;

/**
 * The judgement of one promise.
 *
 * @param promise {@code P1} to {@code P8}
 * @param title the promise in a few words
 * @param reason one sentence: what was checked, or the first breach
 */
public record Verdict(String promise, String title, boolean held, String reason) {}
