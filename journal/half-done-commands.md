# Commands that take several entries say how far they got

**Problem.** Each lane's leader judges a command alone, so a race could leave a handover in some lanes (NX10), or `apply` with some steps (OP14). The answers said only "some". A lane that never answered
was not mentioned at all.

**Options.** A commit across lanes in two phases would make each whole, but needs entries for holding and releasing, and a rule for a coordinator that dies between them. Lanes share nothing so that none waits for another.
Undoing is possible for a handover, but not for a deployment or a change, which may have traded already.

**Decision.** `Progress` notes each part as logged, not logged or not known, and the answer lists them. A refusal with nothing logged stays a refusal. A handover is tried in all lanes first, in place of the desk's own look at the status,
and is taken back if a lane still refuses it. Workers that were handed over before stay so.

**Tests.** `HalfDoneTest`, with scripted leaders that pass the trial and refuse the command, `RolloutTest` likewise for `apply`, and `RefusedHandoverTest` on real processes.
