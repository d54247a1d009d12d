# Bugs found while running mutants

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| Both sites recovered for ever: North waited for a sound copy of position 7, and a wiped South waited for North | Simulator seed 4917 under `FORGET_VOTE`. The failure did not fit the dropped rule, so the tool passed it over and named it. A scripted test then showed it with no mutant. | North had damage in entries that South had trimmed, so it took South's summary and moved its own start past the damage. That start lay inside a segment and was kept only in memory. After a restart North needed the entries again, and South, wiped since, could send neither them nor a summary. | The summary file holds the log's start too. `h11DamageThatASummaryReplacedIsNotNeededAgainAfterARestart` covers it. |
