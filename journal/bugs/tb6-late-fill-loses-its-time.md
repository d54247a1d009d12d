# A late fill lost its time

**Found by** a model testing the connectors.

**Seen.** A fill of day 1 was reported on day 2. The export gave only the time and day of its arrival.

**Cause.** A report's time is raised to the watermark, or a poller would miss it, and no column had another.

**Fix.** Exports end with `venue_time`, which is read from the venue's message in the trail, so old records have it too. `time`, `day` and the filters still go by the booking.

**Test.** `VenueTimeTest`.

**Cost.** One more column, at the end.
