# RK2, DK7: an adjustment was refused, and counted

**Found by** a model checking clients' records against the promises, and by one testing the operator's tools.

**How it showed.** An `adjust` was logged while both workers were paused, so its answer was unsure. A login then went down. The repeat with the same key exited with 2, "is not adjusted now", and the books moved when the workers woke. An operator who gave it anew doubled it.

**Cause.** The desk asked the replicas whether the key was known, and took their silence for a no.

**Fix.** It asks the lane's proven leader, which has the keys. A repeat of a logged key is never refused. It gets its answer, or stays unsure. The same holds for a repeat that meets a change of lanes. `set-positions` has no key, so it stays unsure if the log has the same positions already, or a change is pending.

**Cost.** A leader lists a strategy's last 2,048 keys. With that many, an adjustment that would be refused is called unsure instead.

**Test.** The end of `FirmAtTwoVenuesTest`, and `LaneChangeTest`.
