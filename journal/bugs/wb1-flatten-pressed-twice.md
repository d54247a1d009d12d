# A flatten that was pressed again sold later shares

**Found by** a model using the dashboard in a browser.

**How it showed.** The answer to a flatten was lost. Another operator resumed the strategy and bought. A second press sold those shares.

**Cause.** The page sent no key with a flatten.

**Fix.** It sends the dialog's key.

**Test.** `DashboardRetriesTest`, at `aFlattenIsPressedAgain`.

**Cost.** Nothing.
