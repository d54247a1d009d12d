# Three legal FIX messages were misread

**Found by** a model testing the connectors, on real processes.

| ID | Seen | Cause | Fix |
|---|---|---|---|
| TW6 | An order of 150 was accepted as 100, and listed as 150. | An acceptance restated only [the price](to2-accepted-at-another-price.md). | From version 4 its quantity restates the order too. An excess is trimmed. |
| TW7 | An order that ended as Calculated (39=B) stayed open, and `close-market` failed. | That status was not known. | It ends an order, as Done for day does. |
| TW8 | The best bid vanished when a new entry named it in MDEntryRefID. | That field always meant the entry to replace. | In a new entry it gives only the instrument. |

**Test.** `CheckedReportsTest.anAcceptanceOfAnotherQuantityRestatesTheOrderAndAnExcessIsTrimmed` and `anOrderThatIsCalculatedHasEnded`, and `FixMarketDataTest.newEntryThatRefersToAnotherTakesOnlyItsInstrument`.

**Cost.** None.
