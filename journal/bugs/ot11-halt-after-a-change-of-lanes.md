# A halt after a change of lanes went to the old lane

**Found by** a model testing the operator's tools.

**How it showed.** While a strategy's new lane was down, `halt NAME` said that the log held the halt. The strategy traded once its lane was back.

**Cause.** The record that it had left behind still answered to the name, and the client took any node that knew the name for proof of the lane.

**Fix.** A vacated record has no name. The client rules other lanes out only on the word of a leader, or of a log node that has read the halt. A lane that a strategy is leaving says so, and the halt then counts as logged only once every other lane's leader has answered. A successor gets no right to send until the mover has repeated the old lane's halts. Before, a mover that died just after the arrival left it free.

**Test.** Two scripts in `LaneChangeScriptsTest`, and `TrueRefusalsTest`.

**Cost.** A move that is cut off after the arrival keeps the strategy from trading until it is finished, so a desk now finishes it after about 20 s. The parts about unfinished moves need cluster version 4.
