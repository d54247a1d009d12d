# A late fill lost its time

**Found by** a model testing the connectors.

**Seen.** A fill of day 1 was reported on day 2. The export gave only the time and day of its arrival.

**Cause.** A report's time is raised to the watermark, or a poller would miss it, and no column had another.

**Fix.** Such a row has its TransactTime as `time`, and that `day`. `explain` shows the same. `venue_fields` adds the time of its booking. It is read from the venue's message in the trail, so old records have it too.

**Test.** `VenueTimeTest`.

**Cost.** A row's `time` can lie before `--from` or `--since`.

**What failed.** A new last column broke readers that take the last for the multiplier, as the manual lets them. The filters still go by the booking: by the trade, a fill that came after day 1 was exported would be in no daily export at all.
