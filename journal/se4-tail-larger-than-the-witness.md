# SE4: `site-gone` could not free a small witness after a new term

Found by the simulator (seeds 115768 and 1795 at the time). With a site away and the witness full, the leaders went on appending, and then a new term began. Nothing ever committed again.

**Cause.** A term commits only once its first entry is at two members. That entry lay behind more uncommitted log than the witness could hold, and the witness drops only what is committed.

**Fix.** While the other site stores nothing in time, a leader leaves at most half of its lane's share of the witness's quota uncommitted.

**Test.** `LastingFaultsTest.declarationFreesASmallFullWitnessAfterANewTerm` fails without it. Both seeds hold.

**Cost.** None with a quota of 32 MiB a lane or more. The leader knows only the configured quota, so a witness whose disk has less than 16 MiB a lane free can still need more room.
So can one whose quota holds less than what gathers before the other site counts as away.
