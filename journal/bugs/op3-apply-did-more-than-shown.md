# OP3: "yes" to `apply` did more than it had shown

Found by a review. It undid another operator's lower limit, and with `--prune` retired a strategy that the prompt never named.

**Cause.** The desk worked the difference out again after the answer.

**Fix.** A plan carries the positions that it was made from. `apply` is refused if it would touch a strategy that was deployed or changed since.

**Test.** `OvertakenCommandsTest`. The case `apply-unseen-changes.sh` passes.

**Cost.** The operator gives the command again.
