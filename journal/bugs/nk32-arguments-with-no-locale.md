# NK32: with no locale, a parameter was stored garbled

Found by the tester of clients and connectors. With no `LANG`, as under cron, `--param note=Zürich` exited with 0 and stored replacement characters.

**Cause.** The JVM decodes arguments by the locale, and the default locale has only ASCII.

**Fix.** The launcher uses `C.UTF-8` in place of `C` or none. If an argument is still unreadable, as with a locale that is not installed, the command
is refused. A halt is never refused for it.

**Test.** A row of `MainTest.badInputGetsOneLineAndChangesNothing`, which failed before the fix, and a line of `release/check`.

On real processes, the tester's script now passes.

**Cost.** None.
