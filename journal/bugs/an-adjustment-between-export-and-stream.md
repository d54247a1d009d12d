# An adjustment fell between an export and the stream (DK6) (partly open)

**Found by** a model testing the operator's tools. Of ten adjustments made just before an export, four were neither in it nor in the stream from its `Twinlane-Until`.

**Cause.** An export selected adjustments by the time of their logging, and the stream by that of their booking, which is up to half a failure timeout earlier.

**Fix.** Both use `Adjustment.selectedAtNs`. The live tail of the log has no clock entries, so the stream reads the files for an adjustment that was booked before its `since`. Selecting both by the booking was no option: an export cannot know that an earlier booking is still to be logged.

**Test.** `OrderStreamTest.anAdjustmentThatIsLoggedLateIsInTheStreamThatFollowsAnExport`.

**It still shows.** A model that ran the finder's script again saw a row in neither place in 6 of 13 runs. In three of those, a later export from the same end lacked the row too, so the export's end may be too late. That was not traced, and no marked test shows it.
