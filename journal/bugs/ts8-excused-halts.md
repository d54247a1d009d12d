# TS8: tests excused lost halts and hid alerts

Found by a review. In the simulator, harm to any disk excused a lost halt, and the last step gave a lost halt again. Three tests waited until
`PartSlow` cleared, and so missed any alert that cleared with it.

**Fix.** A node that confirmed a halt is excused only if its own file of halts was harmed. Only a halt that no node still owes is given again. The three tests judge
the first status, less that one alert, which must then clear.

**Test.** 200 seeds hold under the stricter check. `PlantedBreachesTest` has a worker lose a halt while its other files are damaged, and the check catches that.

That test was not run against the older check. No breach was planted for the filter of `PartSlow`.

**Cost.** None.
