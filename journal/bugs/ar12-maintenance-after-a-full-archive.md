# AR12: `maintenance` was refused for an hour after an archive had been full

A tester's lead, shown in the simulator. The archive had room again, and the other log node still could not be stopped.

**Cause.** A dropped segment is shown for an hour, under the same trouble as an archive that is full now. Any trouble of a remaining member refuses a planned stop.

**Fix.** Once the archive has room, the trouble is another, which raises the same alert and refuses nothing. The checks of the trail's and the strategies' copies still decide whether the loss matters.

**Test.** `MaintenanceScriptsTest.archiveThatHasRoomAgainKeepsNoNodeOutOfMaintenance` fails without it.

**Cost.** None.
