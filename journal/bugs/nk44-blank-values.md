# NK44: `"halts": null` ended every halt

Found by the tester of the clients, after [NK43](nk43-empty-lists.md). Review found the same in other routes. A null `restraints` ended any runaway, a null
or missing `on` ended reduce-only, a null `dryRun` made the change, and null `strategies` with `prune` asked to retire all. A null or empty `seen` and an
empty `startBy` took their guards away.

**Cause.** The desk read null as a key that was left out, and for these keys that is the widest meaning. A script sends such values when a variable is unset.

**Fix.** An action is refused for a null at any depth, an empty `seen` or a malformed `startBy` (`Blanks`). `reduce-only` needs `on`. A halt, a pause and the
start of reduce-only still take blanks, since a restraint must not wait for its script to be mended. Six keys may be null anywhere, among them those
that `GET /api/fleet` gives so. The commands leave blank keys out.

**Test.** `AccessTest.aBlankValueUndoesNoRestraintAndHoldsNoneUp`: its 14 refusals failed before the fix. `OvertakenCommandsTest` sends the null to a halted cluster.

**Cost.** A program that sends null for a key that it does not use gets a 400 that names the key. One whose JSON library drops an unset `halts` still ends
all halts that it can have seen.

[A later design](../naming-what-was-seen.md) closes what this left.
