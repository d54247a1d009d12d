# The operator's tools at `cef51b42`

The scripts that it names are not kept here. It describes its own time; [the state of each find](../bug-round-of-0-7.md) may have changed.

A model testing them found these on real nodes and a desk, against a small FIX broker on loopback, with a failure timeout of 1 s. None needs a fault but the loss that a restore follows.
Each script runs from a built checkout's root in one to two minutes. It exits with 1 if the bug shows, 0 if the product is right, and 2 if the rig failed.
`PORT` is its first port, and `CONTROL=1` leaves the trigger out. To save cores, the controls, some repeats and all runs of OP4 shared a cluster with another case.

## OP1. A restored strategy trades with an old multiplier, and passes its limits

A contract gets the multiplier 50 by `symbol set`, after the last snapshot. An order worth 502,500 is then denied under a `max_notional` of 20,000.
The cluster is lost. The operator lists the contract with the multiplier 50 in the new cluster, as the manual allows, and runs `restore`, which exits with 0 and gives no warning.
After the lift and the open, the status is `READY`, and **the same order is sent and filled.** The books value the position at a fiftieth, and the export gives its fill no multiplier.

- **Promises:** O6, N1, X391 ("keeps its terms"), X116 and N4. The manual excuses only old tick and lot sizes.
- **Cause:** `Spec.Origin.applyTo` (`Spec.java:74`) deploys the snapshot's terms under the new cluster's lineage, so no lane refuses them as old.
  `RelistingWatch` (lines 38, 55 and 62) found that revision finished while no strategy existed, so neither a desk nor `open-market` looks again.
- **What softens it:** `twinlane symbols` names the strategy. By reading, `symbol set` mends it, and so does applying a fleet file, which is step 5 of the recovery.
- **Runs:** 2 of 2. In one, `restore` itself listed a further symbol, and the watch still missed the strategy. A run with nothing listed by hand was cut off by a time limit. By reading, it then depends on whether the watch looks between the symbols and the deployment.
- **Control:** with the snapshot after the change, the order is denied.

## OP2. Exports keep a wrong multiplier after it was corrected

`cluster.toml` gives a share the multiplier 100 by mistake. The operator takes it out, restarts the nodes that `configure` names, and gives `symbol set AAA`, as the manual says.
`symbols` and `positions` then count with 1. **A fill made after that is exported with the multiplier 100.** By reading, so is every later row of that symbol in that lane, in the stream too.

- **Promises:** T7, N1, X113.
- **Cause:** `LoggedSymbols.add` (lines 36 to 44) notes a plain instrument in a set with no position. `pricing` (line 92) believes that set only before the first other terms, so a return to plain terms is never seen.
- **Runs:** 2 of 2.
- **Control:** a second symbol that was corrected from 100 to 10 was exported rightly.

## OP3. `export adjustments` lacks confirmed adjustments, and calls itself complete

A job gives one strategy 80 adjustments in a row, and each is confirmed. Three seconds later the export has **59, exits with 0, and says that it covers a time 5 s past the last one.** So fills and adjustments do not add up to the books.
With both workers stopped for 4 s, an export also passed for complete, and lacked over 60 rows. The rows come late, and no loss for good was seen.

- **Promises:** X346, and "An export from a running cluster is complete up to one time" in `audit.md`.
- **Cause:** `ReplicaSlot.repeatProposals` (line 488) proposes only the oldest unlogged row, once in half a failure timeout. That gave 2 to 4 rows a second here. By reading, the default timeout gives about 50, and fewer in a worker with many strategies.
  `Selection.until` knows nothing of rows that wait at the workers. By reading, no snapshot of that strategy is taken meanwhile.
  This is close to DK6, but selecting by the time of booking would not mend it, and would make a poller miss these rows for good.
- **Runs:** 3 of 3.
- **Control:** with 0.7 s between adjustments, the export has all.

## OP4. `reconcile` agrees with four more statements of the opposite side

The books are long 300, and the statement says short 300. `reconcile` prints "0 of 1 positions differ", and exits with 0. `restore` uses the same reader. The root is that of DK8, but a fix for a column of signs would leave the first three.

| The statement has | Cause |
|---|---|
| The title "Short Positions", and under it "Account: Acme Long/Short Fund" | Any caption with the word "long" ends the shorts (`StatedSides.java:90`). |
| A closing row "Total Short Positions" | `BrokerFile.add` (line 137) drops a total without reading its words. |
| The title "Securities Sold, Not Yet Purchased" | Only the word "short" counts in a title. |
| `Quantity` 300 beside `Position` -300 | A number in the column `Position` is passed over. |

- **Promise:** X109.
- **Runs:** 2 of 2 for each form.
- **Control:** with the plain title alone, the file is refused.

## OP5. `restore` books 1 share at 12,375 for 1,000 shares at 12.375

A file has commas between its cells, and German numbers. In one row `"187,25"` is read as 187.25. In the next, **`1.000` is read as 1, and `"12,375"` as 12375.** `restore` exits with 0. It prints the quantity among the differences, and does not print the price.

- **Promises:** R1 ("the venue's positions"), X167 ("as a spreadsheet saves them").
- **Cause:** `VenueFile.Row.number` (line 124) judges each cell alone. In a file with commas it accepts a decimal comma, yet takes the point for the decimal mark wherever both readings fit.
- **Runs:** 2 of 2.
- **Control:** the same cells with semicolons are refused, with the line and both readings.

## What held

- A poller of adjustments got each once, in the open and in the closed market, when they came a second apart. It also got a split's row.
- A change of lanes with seven adjustments still unlogged lost none.
- A restore after a split kept the split and the group. The group's loss for the day began at zero, though the file's prices were far above the market.
- `apply` refused to take the loss limit from a stopped group.
- Of 66 variants of a statement, none made a wrong file agree. Six were refused, and the rest that differed had a changed ticker or no rows.
- Two rolling restarts after `cluster configure`, in a closed market, went through.

Upgrades, rollbacks, `log verify` and `explain` were only read, and gave no find.

## Seen once

- A row of the account "Consolidated" is added to the accounts that it sums, so `reconcile` reports twice the position.

## Leads, not run

- `cluster configure` writes the operator's `cluster.json` first. If it then fails on a node's directory, it exits with 2, and a repeat names no node to restart. Two runs in a row also get past the rule that a failure timeout may only double.
- A split or a rename copies all of a symbol's terms into the venue's table. A later edit of its `listings` is then ignored with no word, though no command set those terms.
- As in OP1, a rename after the last snapshot should leave the old ticker in the restored cluster's exports. A multiplier that only the new `cluster.toml` corrects never wakes the watch at all.
- `restore` lists symbols before it asks for its plan, so a refusal of the plan exits with 2 after a change. With such symbols, `--dry-run` skips the plan.
- Both readers pass over a column `venue`. With a ticker at two venues, `restore` gives the row to the first.
- `upgrade` with the same jar and only a new limit counts as an upgrade, so `rollback` then has no earlier code, and exits with 0.
- A ticker from `symbol add` that is later added to `cluster.toml` changes its meaning once the first is renamed, in fleet files and restrictions.
- While `apply` changes strategies, a group takes its new `self_trade` first, even if that is the looser one.
- A poller while the simulated exchange is stopped, and the earlier leads on the day of a finalize, are still not run.
