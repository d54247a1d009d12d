# LD10 to LD14, NY21, NK54: wrong answers that were left open

Testers found or suspected these. They were fixed later, and [have tests](the-tests-of-the-last-list.md).

| ID | Found by the tester of | State |
|---|---|---|
| LD10, LD12, LD13 | Operations | Reproduced. Fixes were written, but not merged, since no time was left for the full checks. |
| LD11 | NO42's fix | Likewise |
| LD14 | The clients | Likewise |
| NY21 | The exit codes for suspended strategies | Seen once. The route does not look at suspensions, and such a strategy has no emitter to send cancels. Not tried. |
| NK54 | The clients, from the code | An unlinked order counts as a hedge wherever a group has use for it. Not fixed. |
