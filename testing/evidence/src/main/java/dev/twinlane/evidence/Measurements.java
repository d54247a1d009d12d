package dev.twinlane.evidence;

/** What the plots need beyond the figures of {@code report.json}. */
public record Measurements(Conditions run, Waits waits, WaitFigures figures, Emitters emitters) {}
