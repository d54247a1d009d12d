# L7: a log that was not yet read back passed for sound

Found by the review before this round. A member served and reported no trouble while its older segments were unread, even after an alarm of damage.
`maintenance` could then let the good copy go.

**Cause.** Only damage that the read-back itself had found made a disk suspect, and the status did not mention the read-back.

**Fix.** Any sign of an old or damaged disk makes the member read everything before it serves. Otherwise its status says that it is still reading.
`maintenance` has the remaining copies read back, and waits for that.

**Test.** `BadDiskTest`: `memberWithDamageInAnOldSegmentDoesNotPassForSound`, `memberWhoseNewestSegmentIsDamagedReadsTheOlderOnesBeforeItServes` and
`readingBackOnRequestFindsDamageThatMemoryHides`. All three fail before the fix.

**Cost.** `maintenance` of a log node or the witness waits for the live log to be read, at up to 200 MB/s. A disk that shows no sign of damage still
serves during its read-back, and `site_can_be_lost` does not wait for it.
