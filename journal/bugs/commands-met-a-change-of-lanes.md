# Commands failed when they met a change of lanes

**Found by** a model reading the code, after `LaneChangeTest` had failed in CI.

**How it showed.** A signal that came between `Left` and `Arrive` failed at once. A `retire`, `set` or `pause` just after `Arrive` raced with the move's last change, and either could be refused.

**Cause.** A move is a script over two logs, and each command looked its strategy up once.

**Fix.** `MoveWait` is the one place that waits. Signals, orders and adjustments wait until the strategy has arrived. Commands that change it wait until the move has ended, and go on after their timeout, since a move cannot end while a worker is down. Halts, pauses and flattens do not wait. A pause and the move's last change each follow the other if that has taken their number.

A command is refused if its strategy has changed since it was given. The rest of a move whose start it had seen does not count as such a change. The two lanes' `Passage`s show that, so it holds whether or not the command had to wait.

**Left.** Before `Left` a move can be called off, and no desk finishes it. A command other than a signal is still refused then, and is told how to finish the move.

**Cost.** A command for a strategy whose move is stuck takes its whole timeout.

**Test.** `LaneChangeTest` gives a signal and a `set` while a move is stuck, and then starts the desk that finishes it.
