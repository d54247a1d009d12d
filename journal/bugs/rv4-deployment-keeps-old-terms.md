# A slow deployment kept a symbol's old terms

**Found by** a model reviewing the design.

**How it showed.** A multiplier was set to 50 during a deployment. An order worth five times the strategy's limit then passed.

**Cause.** The deployment logged the terms that it had read at its start, and the change had already listed the strategies.

**Fix.** Every lane logs `Relisted` before the strategies are listed, and its leader then refuses a deployment or a subscription with an older revision. So each is either seen or refused. A second look by the client would leave a gap whenever that client died.

**Test.** `InstrumentsTest` in `ops/cli`.

**Cost.** An entry, from cluster version 4, and two commits in each lane for a change of a symbol.
