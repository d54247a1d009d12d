# A split chose the site that was handed over

Found by a model testing the core.

**How it showed.** North was handed over, and the link between two sound sites failed. The witness chose North, which then sent the orders.

**Cause.** The witness knew nothing of handovers.

**Fix.** From cluster version 4 a heartbeat says so (`Flags.DRAINED`). The tie-break weighs that after fitness and before the number of lanes led, so a handed-over site still trades if it is the abler.

**Test.** `MaintenanceScriptsTest.splitLeavesAHandedOverSiteOutThoughItLeads`.

**Cost.** It takes the last bit of the heartbeat's flags.
