# Hidden state is found when it changes, and a replica can be adopted

**Problem.** No check of bytecode can tell which row `rows[i]` means, so a jar could keep a counter in an array from set-up (W37). Its twins agreed until a worker restarted, perhaps weeks later.
It was then suspended for good, and had to be deployed under a new name (LD4, NO52).

## Finding it

`SetUpObjects` walks what a strategy's fields hold, as it already did to weigh them, and takes a digest for each field right after `declare`. A later walk that differs names the field.

| Option | Why not, or why |
|---|---|
| A test at each array store | It slows every tick, and keeps the JVM from removing short-lived arrays. |
| A digest at each checkpoint, which faults the strategy | It is deterministic, but puts a walk of up to hundreds of megabytes on the replay's thread, and becomes a rule of replay. |
| A digest on a background thread, and an alarm | The strategy would trade on towards its suspension. |
| **A digest on a background thread, and a halt** | Chosen. Replay is untouched, and an `upgrade` at that moment loses nothing. The halt's ID comes from the strategy and its code, so an operator who lifts it is not overruled at the next restart. |

The watch looks every 250 ms, or rests 100 times as long as a look took. The harness looks after each step, or after every few beyond 256 KB, and a backtest at its end.
The upgrade that mends such a strategy takes a snapshot, so that a restart does not replay the old code.

**Both analyses of bytecode stay.** `FieldWrites` refuses whatever may be a field's, and `LateWrites` only what must be. Without the first, a write to "a field's array or a new one" would be admitted.
Without the second, 17 known ways in would be admitted. A digest sees only the branches that have run, so either loss would turn a refusal at deployment into a halt in the market.

## Adopting a replica

`adopt` halts the strategy, because the adopted outbox may hold intents that the twin never made, must-send ones too. The adopted site's hashes then count alone until it holds a trusted snapshot, and both replicas
are rebuilt from that. Both must restart, or the adopted one would keep hidden state that its twin lacks.

**What failed.** At first no replica could ever start before the adoption. With a blackout 700 ms into it, the adopted replica came back under its log node's older word, went back to the last snapshot
that both had vouched for, and deleted the adopted one. Neither replica could load again. The adoption is now a preference from its entry on: an earlier start is taken only if this disk has no later snapshot and the twin says that it has none.
The worst case is another suspension, and another `adopt`.

**Tests.** `HiddenStateTest`, `HarnessTest`, `AdoptionTest` with blackouts at five moments, and `HiddenCounterTest` on real processes.

## The steps of an upgrade

The step that waited for snapshots that "no longer change" never ended, since log time moves on and each order writes a new one (Z25). What matters is a trusted snapshot from after the halt. A slot is overwritten only once
the other is whole and trusted, so two rounds in which both files become newer than a mark prove that. From a build of `d0432f56`, each round took two orders. A strategy that had been mended then traded on, and so did
one that had not, after `upgrade` and `adopt`. With the step left out both were suspended, and both traded again after `adopt`.
