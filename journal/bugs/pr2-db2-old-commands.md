# PR2, DB2: an old command was logged over a newer one

Found by a review. A confirmed `reduce-only --undo` was logged again 6 s later, over another operator's `reduce-only`. A Resume dialog that
was left open cleared a later runaway latch. Undoing a handover ended a worker's maintenance, and so could `maintenance end` of its log node.

**Cause.** A command goes to both log nodes, and the slower copy stayed in flight. No command said what it was based on. Handover and maintenance were one flag.

**Fix.** Each command has an ID, which the lane remembers, and names the position that its operator saw. The leader refuses one that would undo a later
decision on its subject (`Decisions`). A command for several lanes is tried in all before any logs it. Each node's maintenance is kept by itself (`Absences`).

**Test.** `LateCommandsTest`, which the mutants `COMMAND_LOGGED_AGAIN` and `COMMAND_OVER_A_NEWER` fail. `DashboardRestraintsTest` has the dialogs in a browser,
and `MaintenanceTest` the worker and its log node. The case `old-command-comes-back.sh` passes.

**Undone.** With dialogs that send no basis, `DashboardRestraintsTest` fails: the dialog that was left open ends the newer reduce-only.

**Cost.** A second entry for each command, and the last 1,024 IDs in each lane's summary.
