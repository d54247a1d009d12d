export TWINLANE_HOME=$PWD WORK=$PWD/runs/signal-load PORT=27210
rm -rf $WORK; . testing/signal-load/lib.sh; trap down EXIT
javac --release 17 -cp $TWINLANE_HOME/runtime/api/target/classes -d classes $HERE/Probe.java && jar cf p.jar -C classes .
cluster 10 500; tl user add research --role publisher --strategies probe > research 2>/dev/null
tl deploy --jar p.jar --class Probe --name probe --symbols S1 --home north|tail -1; tl open-market; await '^READY'
for a in "10000 25 8" "10000 25 10" "100000 500 3"; do timeout 30 python3 $HERE/load.py $a; done
tl inspect probe state
