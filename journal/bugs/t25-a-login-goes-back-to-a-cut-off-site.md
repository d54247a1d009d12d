# T25: a login is handed back to a site that is still cut off from the venue (open)

**Found by** a model testing takeovers under load.

**Seen.** One site's log node is cut off from the venue. The other takes its login, and a second later logs it out to hand it back. It stays down until the cut ends. That breaks F6.
With drop copies and cross cancels it showed in 4 of 4 runs, and in 2 of 2 on `cef51b42`. `python3 -m tools.audit run --takeovers --only takeover-cut-north` shows it.

**Cause,** by reading. `Handback` asks whether the other site is available, but not whether it reaches the venue.

No fix was tried, and no marked test shows it.
