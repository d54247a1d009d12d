# A log node in maintenance never led, though the other could not

Found by a model testing the core.

**How it showed.** South's log node was in maintenance, and North's disk ran low or its feed was cut. Nothing traded.

**Cause.** Maintenance made a node unfit, and an unfit leader hands a lane only to a fit peer.

**Fix.** Maintenance counts only while the other site is fit and not far too late, by the tie-break's measure. In a split the witness's word of that site is used.

**Test.** `MaintenanceScriptsTest.logNodeInMaintenanceLeadsWhileTheOtherCannot`.

**Cost.** A node in maintenance may lead until a second after the other site has recovered. Stopping it then costs an election.

**At a FIX venue** the gateway's log had the same mistake, and got the same fix (`gatewayInMaintenanceLeadsWhileTheOtherIsLowOnDisk`).

**Left.** In the simulator, a small disk that stays nearly full of its own log still costs orders at a FIX venue. With the sound site in maintenance, nothing was sent 3 s in, though it led every log.
[The cause](full-site-keeps-its-logins.md) was found later.
