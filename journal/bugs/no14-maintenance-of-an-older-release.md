# NO14: `maintenance end` said "back at work" and ended nothing

Found by the tester of the operator's tools. A worker was in maintenance while the cluster was upgraded. `maintenance end` exited with 0, and the worker stayed idle.

**Cause.** The last release logged a maintenance as a handover, and the two now end separately. Nothing in the log tells such a handover from a real one.

**Fix.** `end` names any handover that keeps the node's workers idle, and the command that undoes it. If there was no maintenance to end, it then exits with 1.

**Test.** `MaintenanceTest.anEndNamesTheHandoverThatItLeaves`. The tester's script passes.

**Undone.** With the old answer, `MaintenanceTest` fails on "caught up and back at work".

**Cost.** Two more surveys for each `end`, and one more command after such an upgrade.
