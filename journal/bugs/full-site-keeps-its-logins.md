# A site with a full disk kept the venue from the other

**Found by** a model testing the core, in the simulator.

**Seen.** Intents expired. With the sound site in maintenance, trading stopped.

**Cause.** A member that could store nothing went on proposing, so it kept its logins for a second. Its void requests to join then counted as signs of life, and the site in maintenance left the logins to it.

**Fix.** Such a member ends its tenure after one failure timeout. Void entries are no sign of life, and a site in maintenance takes the logins while the other is unfit.

**Test.** `FullDiskAtAFixVenueTest`.

**Cost.** None.

**Left.** In the story with maintenance, 5 intents expire while the lanes wait out the lease of the full site's worker. That test is still expected to fail.

Whether any expire depends on which write the disk refuses first. One more byte in a gateway's record made the single story pass, and that failed CI although nothing was fixed. Of 24 stories with other instants and amounts of room, four cost 1 to 5 intents. The test now adds up its first story and four of the tightest. In one of them the full site's worker read from its own stalled log node for 300 ms, and was granted its rights again meanwhile, since its twin was in maintenance. No fix of that was tried.
