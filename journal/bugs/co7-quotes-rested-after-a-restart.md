# A stale quote rested while its strategy replayed

Found by a model testing the core.

**How it showed.** Both workers crashed and one restarted. A heavy strategy replayed from a minute behind, and its quote rested all that time.

**Cause.** Only the holder of the right pulled quotes, and a replica that has never caught up gets no grant. It could not tell whether the holder named in the log was alive.

**Fix.** The leader recalls a right whose holder has restarted or been silent for half a second, if no replica can take it and one is reloading. A replica that is too late pulls the quotes when the right is recalled or free. Pulling without that word would have cancelled a healthy twin's quotes at every restart.

**Test.** `LateStrategyTest.oneThatIsFarBehindSinceItWasLoadedHasItsQuotesPulled`.

**Cost.** A holder that was only paused, beside a twin that is reloading, needs a new grant when it wakes.
