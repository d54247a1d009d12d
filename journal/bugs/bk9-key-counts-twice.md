# A key counted twice under another --operator

**Found by** a model testing the firm's book.

**How it showed.** One user gave an order with `--key K --operator dee`, and again with `--key K` alone. It traded twice.

**Cause.** The key was hashed with the recorded name, "dee via ann".

**Fix.** It is hashed with the proven user. Desks of the former release hash the old way, so the change waits for cluster version 4. A request also bears its former key, so that a repeat across `cluster finalize` counts once.

**Test.** `RepeatedRequestsTest.aKeyIsItsUsersWhoeverTheyActFor`. Also `ManualKeysTest.aRepeatAcrossTheUpgradeIsKnownByItsFormerKey`.

**Cost.** A request with `--operator` first asks its lane's version.
