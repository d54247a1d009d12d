# NO4: a live backup lacked the newest orders

Found by the tester of the operator's tools. A copy of a running archive lacked the newest file of the trail, and `verify` and `export` passed it.

**Cause.** A growing volume gets a new name at each save, so a tool that lists first and copies later finds it gone.

**Fix.** Each of the newest 16 volumes has a stand-in whose name stays, which readers of files use if the volume is missing. A lane of which a copy
holds nothing is a flaw.

**Test.** `LiveCopyTest`.

**Cost.** Each save of the trail is written twice, the second time without a sync. Stand-ins take up to 128 MB a lane, and none is kept once the
archive is nine tenths full.
