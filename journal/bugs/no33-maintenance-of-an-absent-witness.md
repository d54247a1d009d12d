# NO33: `maintenance begin witness` said "safe to stop" and began nothing

Found by the tester of the operator's tools. The witness was between two restarts. It came back unmarked, and a log node of the same lanes was then called safe to stop too.

**Cause.** Only the witness keeps its mark, and the command passed over a witness that did not answer.

**Fix.** `begin` and `end` insist until the witness has confirmed its mark, and otherwise fail and say so.

**Test.** `AbsentWitnessTest`. If a silent witness is passed over again, it fails on "witness is safe to stop".

**Cost.** A witness that stays down cannot be put in maintenance. While it is down, no other member of its lanes can either.

**Later.** The log now keeps the mark (NO23), so `begin` succeeds while the witness is down. The test now starts the witness again, and requires the mark to stand and a log node to be refused.
