# Making the checks of real processes strict

**Problem.** A model read the audit, the lab's checker and the drills at `98c6137b`, and listed where each would let a real breach pass. A gateway that dropped every cancel passed both checkers. In four heavy storms, the audit demanded P9 of 10,665 of 830,730 intents.

Each bound below comes from the manual. It was tried on kept runs of `58fb92d5` on quiet cores: CI's 30 scenarios, and the heavy storms 999041 to 999044. A margin is the least time by which those runs kept a bound.

## Safety

| Row | Now | Planted in | On the kept runs |
|---|---|---|---|
| TC1 | Strict in both checkers. The order of a cancel that the gateway rejects must end within a second. The replay writes `roots.csv`, since no file said which order a change was for. | `test_amendments.py`, `FixVenueTest`, and a real record by `plant` | 2,422 such cancels met a resting order. All were made up for, with a margin of 1.19 s, since faults had lengthened their time. |
| TC9 | Strict in both. A total must be exact for some recent moment of its own order. An excess must go by a request within a second, unless the order ends. The lab judges only accepted replaces, and the audit all. | The first two | No breach. The kept runs have no busts, so `venue-storm` and `FixLabTest` are the sample. |
| TC4 | Strict as far as the files allow, which show no lease. A worker is a guest only once it has acted on a later event or grant. The story of an isolated log node and a dead twin is new, and passed once. It has one worker a site, so it says nothing of K101. | `test_checker.py`, `TimeBreachTest` | No breach |
| TC8 | Strict in both. One split is one span, and each other fault's start or end may pass trading on once. The old check stays beside it. | Likewise | No breach |
| TC12 | Strict. One late start for each command, up to its position. A told gap needs both handlers out at once. | `test_inputs.py` | No breach |
| TC18 | The audit's 100 ms are 10, plus the writer's own measured pause. It still suspends no machine, which one host cannot do. | `test_fix.py` | No breach. Two storms wrote up to 1.7 and 2.8 ms before a limit. The others wrote 9 and 28 ms after one, the latter excused by a stop or a pause of the writer. |

No excuse in either checker was there only for early writes. A node that wakes may still finish one write, since a stop can fall between any check and its write.

## Availability

| Row | Now | Planted in |
|---|---|---|
| TC2, K503 | In part. Each way recovers from its own fault, and only a killed process gets time to start. The lab's wait for "behind" has a limit. CI has floors during and after faults, for the set and for each run with one fault. | `test_availability.py`, `KeepsTradingTest` |
| TC11 | Strict in both. An excuse ends 1 s after the recorded Logon. The lab knows sites and not logins, so it excuses any strategy that used the harmed site. | `test_fix.py`, `FixVenueTest` |
| TC10 | In part. A run in which waits for a core excuse over 1% of the owed intents is not judged, and CI fails if half its runs starve on cores that nothing else used. In CI's kept runs they excused 19 of about 330,000. In a second sample, `takeover-freeze-south` passed the cap, with 101 of 4,355. | `test_host.py` |
| TC17 | Strict. The alert must name the strategy, its worker or its lane. In a drill it must fire within the runbook's time and 8 s. The margin in CI's two drills was 5.8 s, on crowded cores. | `test_excuses.py`, `KeepsTradingTest`, `test_stage.py` |

The audit now finds the same 417 expiries in storm 999044 as the lab, where it had found none. That is K401. In the four storms it demands P9 of 62,139 intents, which is 7.5%. Their faults come every 3.5 s and strike the sites in turn, so most find the other site still recovering. To demand more takes a promise about how soon a site recovers, and the manual has none.

In CI's scenarios, the last excused expiry came 1.3 s or more before P9 was demanded again.

**Wrong guess.** TC10 asks that only time taken from outside excuses an intent. But ten JVMs on four cores starve each other at every restart, and more so on a slower host, which no counter shows. That would fail CI for its host. So a lab's own load still excuses, and is reported. A change that burns CPU in only a few scenarios shows as `safe`, and does not fail CI.

## What runs

| Row | Verdict |
|---|---|
| TC13 | With `--fix`, the venue's record judges P1 to P3 and P8. The limits are fixed, and `maintenance begin` may refuse for 20 s. CI runs `roll`, which judges no delay. Without `--fix`, only the export judges. |
| TC3, K502 | CI plays `venue-storm`, which kills a FIX venue under 600 orders a second. The six heavy storms are in `--release`, and `grow` is on [the list for a release](../testing/README.md#before-a-release). |
| TC14, K512 | That list and `--release` have what CI leaves out, and ask for a run with no skipped test. The whole list has not been run. The lab's `reboot` still keeps unsynced writes, and the strict venue is still not in the repository. |
| TC15 | The move of `LabTest` was a rerun under a lighter load. Its cause is the known issue K406, which `PaperDayTest` marks. A test of a cold gateway under a stated load would assert a speed, so CI has none. |
| K508 | Progress is not judged if the host withheld the cores. The three runs that had failed are in `--release`. `all-members-reboot` had a margin of 4.9 s for P9. |
| K509 | Open. None of the three failures was provoked again or traced further. |
| K511 | The audit now compares marks with the market that it wrote, and positions after `set-positions` (`test_values.py`). `unhedged`, a group's loss limit, and busts beside groups or operators stay unchecked there. |
| K514 | The audit's page and the line on NC36 are mended. |
| K504, K507 | Open. Both are aims for speed, which the manual says are missed. No intent expired beside a healthy way in K507's sweeps. K504's expiries were on crowded cores. Neither was run again. |
| K513 | Not shown either way. It takes a whole quiet machine, with and without groups. |
