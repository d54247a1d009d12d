# The bugs that were known at `d0432f56`, and their tests

A model that wrote none of the fixes matched each bug with its tests, by reading. None is disabled, and all run in CI, which installs the Chromium that the dashboard's tests need.
It did not take the fixes out again to see the tests fail; [the mutants](../../tools/mutants/README.md) do that for some.

| Bug | Tests |
|---|---|
| Z1, timers without the feed | `FeedSilenceTest`, `LostInputTest`, `LateFeedTest` |
| Z2, a stopped strategy's orders | `FaultTest`, `SuspendedStrategyTest` |
| Z3, a suspension that ended itself | `AgreementTest`, `LaneStateTest` |
| Z4, unknown rules | `BooksTest`, `LaneStateTest` |
| SE10, SE11, log on one disk | `LogLeftToOneSiteTest`, `StartingAgainTest` |
| Z5, an archive on another mount | `DirectoryDiskTest`, `ChecksTest`. The case with real mounts is skipped for a user who may not mount. |
| Z6, restraints after `restore` | `RestoreTest` |
| Z7, Z17, `set-positions` | `BooksAfterChangesTest`, `ChangingTest` |
| Z8, NY13, NK54, hedges | `ExposureTest` |
| NK10, NK44, Z9, undoing the unseen | `OvertakenCommandsTest`, `DashboardRestraintsTest` |
| LD11, LD13, NO10, NW10, failed changes | `RollbackTest`, `ChangeHistoryTest`, `ChangeTest` |
| Z10, units in parameters | `HarnessTest` |
| Z11, the audit record | `SweeperTest`, `DenialRecordTest`, `OperatingTest` |
| Z12, old news | `HaltScriptsTest`, `LostInputTest` |
| EM2, AR7, a second restart | `ExchangeRolledBackTest` |
| Z13, keys and the position limit | `KeyRenewalTest`, `LimitTest`, `HarnessTest` |
| Z14, late reports | `LateReportsTest`, `HealthTest` |
| Z15, polling fills | `SelectionTest`, and the audit's poller |
| Z16, the forecast | `ThinWitnessLinkTest`, `CrowdedLaneTest`, `HealthTest` |
| LD10, NO40, `log verify` | `VerifyCopyTest` |
| LD12, LD14, NO50, NO23, NX10, OP14 | `ExplainedNotesTest`, `DashboardTest`, `MaintenanceScriptsTest`, `HalfDoneTest`, `RolloutTest` |
| Z18, NR2, NO51, backtests | `BacktestTest`, `VendorLayoutsTest`, `MarketFileTest` |
| Z19, the dashboard's states | `DashboardRestraintsTest`, `AlertsTest` |
| Z20, a desk's certificate | `AccessTest`, `ChecksTest` |
| Z21, the lab's verdict | `KeepsTradingTest` |
| Z22, a sick leader | `SickLeaderTest`, `SickLeaderStoriesTest` |
| Z23, large listings | `LargeListingTest`, `SelectionTest` |
| SE13, catching up on a full disk | `CatchUpRoomScriptsTest` |
| W37, LD4, NO52, hidden state | `HiddenStateTest`, `HiddenCounterTest`, `AdoptionTest` |
| AR16, P9, ST4, SR10, the witness | `LastingFaultsTest`, `SecondCopyScriptsTest`, `ChecksTest` |
| COPY, long changes | `ResizeTest`, `ChangeTest`, `ChangeScriptsTest` |
| Z24, small refusals | `VerificationTest`, `SetupTest`, `FleetFileTest`, `VenueBookTest` |
| Z25, tools | `SlowSweepTest`, `WorkloadTest`. Its two faults in documents have no test. |
| Z26, the dashboard's words | `DashboardTest`, `FailuresTest`, `HealthTest` |

Three fixes had no test, and got one then: who ran `vouch` or `site-gone` (Z11), and a raw error and a retired strategy that counted as emitting (Z26).
Where a part of a bug stays open, [the known issues](../../README.md#known-issues) name it, and its test is marked to fail.
