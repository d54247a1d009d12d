# A listing with a tick size lost its venue's decimals

**Found by** a model testing with outside venues.

**How it showed.** With `decimals = 6` at the venue, a listing that gave a tick size got 4, and its fills were rounded.

**Cause.** The tick size's decimals replaced the venue's.

**Fix.** It gets the greater of the two.

**Test.** `VenueTableTest`.

**Cost.** `configure` refuses to change the decimals of an existing cluster's symbol, so such a listing now needs `decimals = 4` there.
