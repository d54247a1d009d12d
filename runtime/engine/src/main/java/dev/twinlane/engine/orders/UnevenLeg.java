package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;

/**
 * A leg of a linked group in which some leg ended with less filled than another has, or may get.
 *
 * @param groupId the order ID of the group's first leg
 * @param filled its fills, adjusted by the later fills that have evened the group out in part
 * @param open how much of it can still fill
 * @param missing how much more it needs to match the leg that is furthest on
 */
public record UnevenLeg(
    long groupId,
    long orderId,
    int symbolId,
    Side side,
    long quantity,
    long filled,
    long open,
    long missing,
    long createdNs) {}
