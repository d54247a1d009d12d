# NO31, AR11: `log verify` missed lost files, and called a gap damage

The tester of the operator's tools deleted a node's trail, its causes or its newest segment, and `log verify` said "All is sound" (NO31). The promise check saw it print `DAMAGED` for a site that had been declared gone,
whose files were sound (AR11).

**Cause.** It sought a gap only in front of a file that was there, and had one word for all flaws.

**Fix.** Given an archive, both kinds of volume must cover all that lies before the log. Given a data directory, the log must reach the trail's end. A gap is `MISSING`, and the verdict is `incomplete` if nothing is damaged.
The exit code stays 1, since the files do not show why positions are missing.

**Test.** `VerificationTest`. Its three cases of lost files fail without the two new checks, and `aGapBetweenSoundSegmentsIsNotCalledDamage` if a gap counts as damage. The tester's script failed before, and now passes on real processes.

**Cost.** A node that was killed while its disk lagged behind the other two has a trail that is longer than its log. That counts as missing until it has caught up.
