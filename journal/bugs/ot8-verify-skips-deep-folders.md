# Log verify skipped folders that restore read

**Found by** a model testing the operator's tools.

**How it showed.** Damaged snapshots lay four levels down. `log verify` passed the backup, and `restore` refused it.

**Cause.** Each had its own search, and one stopped at three levels.

**Fix.** Both use `LogDirectories.below`.

**Test.** `VerifyCopyTest.aWorkersFolderIsFoundAtAnyDepth`.

**Cost.** Nothing.
