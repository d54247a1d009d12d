package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.OPERATOR;
import static dev.twinlane.wire.Handling.Replicas.NONE;

import dev.twinlane.io.Tag;

/**
 * An operator ends an upgrade of the runtime. The leader logs the {@link Entry.Rules} of that
 * version behind it, and from there on no earlier release can follow the lane.
 */
@Tag(104)
@Handling(from = OPERATOR, replicas = NONE, laneState = false, audited = true)
public record Finalize(int version, String operator) implements Entry {}
