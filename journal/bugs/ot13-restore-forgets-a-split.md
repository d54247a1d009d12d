# Restore forgot the night's split

**Found by** a model testing the operator's tools.

**How it showed.** A cluster was restored in the night of a split. The same command was then booked again, and doubled the position.

**Cause.** Days count anew in each cluster, so `restore` dropped every split.

**Fix.** A split after which no snapshot has seen an open comes back as that of the present night, before any strategy is deployed. It can be repeated or corrected as before.

**Test.** `RestoredIdentityTest.symbolsKeepTheirPositionsSplitsAndRestrictionsWhateverWasListedFirst`.

**Cost.** Nothing.
