# Cancels met a throttle that no setting names

**Found by** a model testing the gateway.

**Seen.** A venue that takes ten cancels a second refused 40 of 50, and none went again.

**Cause.** As in RC1.

**Fix.** At most 16 repeated cancels are on their way on a login, and none goes during the pause after a refusal for the rate. So a round wastes few, however many wait.

**Test.** `CancelDutyTest.cancelsFollowAThrottleThatNoSettingNames`.

**Cost.** It waits for cluster version 4.
