# Restore swapped two positions

**Found by** a model testing the operator's tools.

**How it showed.** Two contracts were listed in the new cluster before `restore`, in another order. Each got the position of the other.

**Cause.** `restore` sent a strategy's symbols by name, and its positions by the old numbers. The desk silently kept another symbol under an old number.

**Fix.** `CopiedSymbols` maps each of the backup's symbols to the new cluster's once, before anything changes. Subscriptions, positions and groups all go through that map. Refusing was simpler, but a symbol cannot be unlisted, so the operator would have had to make the cluster again.

**Test.** `RestoredIdentityTest.symbolsKeepTheirPositionsSplitsAndRestrictionsWhateverWasListedFirst`.

**Cost.** One more route, `/api/symbol/changed`.
