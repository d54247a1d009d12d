# A dialog replaced another operator's change of a symbol

**Found by** a model using the dashboard in a browser.

**How it showed.** One operator confirmed a split or a multiplier after another had changed that symbol.

**Cause.** These routes took no word of what their sender had seen.

**Fix.** They take `seenRevision`, which the page fixes when the dialog opens. The venue takes only the next revision, so nothing can come between the desk's check and the change.

**Test.** `DashboardRetriesTest`, at `aSymbolIsChangedMeanwhile`.

**Cost.** Nothing.
