# A group's symbol made a backup useless

**Found by** a model testing the operator's tools.

**How it showed.** A group restricted a symbol that a command had listed, and that no strategy had. `restore` always failed.

**Cause.** Only deployments named such symbols in a backup. A group holds numbers.

**Fix.** From cluster version 4 the trail has every change of a symbol, and `restore` lists those of groups too. An older trail does not name the symbol at all, so its group comes back without it, and `restore` says so. That symbol is not listed, so nothing can trade it.

**Test.** `RestoredIdentityTest.symbolsKeepTheirPositionsSplitsAndRestrictionsWhateverWasListedFirst`.

**Cost.** Nothing.
