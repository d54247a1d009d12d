# Bugs found by the lab's first fault runs

| Symptom | How found | Cause | Fix |
|---|---|---|---|
| Now and then a whole lane's strategies showed as not trading, while their orders flowed | The lab's progress lines, in runs with no fault active | A status request handled in the same round as a commit saw the log ahead of the lane's state, and took that for catching up | The lane remembers whether its last poll applied everything |
| `slow` with a factor of 500 held up a takeover until the fault ended | A slowed standby whose twin was killed | Likely the lab itself: it multiplied a poll's wall time, so 2 ms of preemption froze the worker for a second | It multiplies the thread's CPU time |
| `corrupt` always led to a full recovery | The node's alarms | It damaged every file, the record of term and vote included, so repair on an otherwise sound disk never ran | Small records are spared half the time |
| A worker that stopped on a disk that stayed full broke P6 and P8 | A `disk-full` with no `for` | The checker excused only a log node's disk | It excuses the worker too |
| A jar whose class was no strategy cost 90 s and exit code 1 | A scenario with a wrong `class` | Only the class file's presence was checked | One strategy of each such table is started on trial while the scenario is read |
