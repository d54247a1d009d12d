# A late fill lost its time

**Found by** a model testing the connectors.

**Seen.** A fill of day 1 was reported on day 2. The export gave only the time and day of its arrival.

**Cause.** A report's time is raised to the watermark, or a poller would miss it, and no column had another.

**Fix.** Such a row has its TransactTime in `venue_fields`. It is read from the venue's message in the trail, so old records have it too. `time`, `day` and the filters still go by the booking.

**Test.** `VenueTimeTest`.

**What failed.** A new last column broke readers that take the last for the multiplier, as the manual lets them.

**Cost.** None.
