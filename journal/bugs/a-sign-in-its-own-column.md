# `reconcile` agreed with a statement of the opposite side (DK8)

**Found by** a model testing the operator's tools. The minus stood in a column `Sign`, and books that were long 300 passed. So did `CR` under `Dr/Cr`, and a negative market value.

**Cause.** Other columns were searched only for words such as "short".

**Fix.** A column `sign` is read as a side. In a file with no negative quantity, a credit, a negative value, or a minus under a heading such as `+/-` has the file refused, since brokers differ on what those mean. A dash in any other column stays an empty cell.

**Tests.** `BrokerFileTest.aSignMayHaveAColumnOfItsOwn` and `anotherMarkOfAShortIsRefusedUnlessTheFileHasSigns`.
