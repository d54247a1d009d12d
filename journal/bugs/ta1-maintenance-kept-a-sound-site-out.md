# A log node in maintenance never led, though the other could not

Found by a model testing the core.

**How it showed.** South's log node was in maintenance, and North's disk ran low or its feed was cut. Nothing traded.

**Cause.** Maintenance made a node unfit, and an unfit leader hands a lane only to a fit peer.

**Fix.** Maintenance counts only while the other site is fit and not far too late, by the tie-break's measure. In a split the witness's word of that site is used.

**Test.** `MaintenanceScriptsTest.logNodeInMaintenanceLeadsWhileTheOtherCannot`.

**Cost.** A node in maintenance may lead until a second after the other site has recovered. Stopping it then costs an election.
