# NC33: a warning of the JVM kept a node from starting

Found by the tester of the core. `twinlane node` exited with 2 and a shell's syntax error, once by chance and then with a lock held on the JVM's file
of counters.

**Cause.** A JVM prints its warnings to standard output. The launcher evaluates the output of `node --print-command`, and an export would have held
the line too.

**Fix.** The launcher sends the JVM's warnings to standard error.

**Test.** A line of `release/check` provokes a warning. Before the fix, that command printed two lines.

On real processes, the tester's script now passes.

**Cost.** None.
