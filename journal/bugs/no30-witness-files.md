# NO30: `export`, `explain` and `replay` crashed on the witness's files

Found by the tester of the operator's tools. With one site down and the other's log machine lost, only the witness had some orders, and no command could read them.

**Cause.** The witness stores its batches packed, and the trail's reader took them for records. Behind that lay a second fault. A site that stops does not know its last batch as committed, and the witness's log
can start just after it, which left a gap.

**Fix.** The trail's reader unpacks them. A site's last batches count if they end in the term that another directory's committed log follows. `replay` refuses the witness's directory, which holds all lanes and no jar.

**Test.** `TrailDamageTest.theWitnesssFilesGiveWhatASiteMissed` failed for each fault in turn. The tester's script now passes on real processes.

**Cost.** None.
