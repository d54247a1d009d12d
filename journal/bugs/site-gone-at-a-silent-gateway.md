# `site-gone` never reached a gateway that waited for the witness

**Found** by one simulated FIX seed, in which South's disk stayed full. The witness reached its quota, the operator declared South gone, and trading never resumed.

**Cause.** The gateway learns of `site-gone` from the lane in its process, which spoke only in answer to a heartbeat. A gateway that cannot commit sends none. So its log kept the witness full, and the lane could not commit either.

**Fix.** The lane also speaks as soon as that news changes.

**Test.** `SmallWitnessScriptsTest.siteGoneFreesItOfTheGatewaysLogToo`.
