# An incomplete export wrote its file

**Found by** a model testing the operator's tools.

**How it showed.** At a site that was cut off, `export --out` exited with 1, but left a file with part of the day.

**Cause.** It saved the body before it looked at the verdict.

**Fix.** It writes no such file without `--partial`.

**Test.** `LeaderlessTest`.

**Cost.** Nothing.
