# Bugs found by the lab's first fault runs

| Symptom | How found | Cause | Fix |
|---|---|---|---|
| Now and then a whole lane's strategies showed as not trading, while their orders flowed | The lab's progress lines, in runs with no fault active | A status request handled in the same round as a commit saw the log ahead of the lane's state, and took that for catching up | The lane remembers whether its last poll applied everything |
| `slow` with a factor of 500 held up a takeover until the fault ended | A slowed standby whose twin was killed | Likely the lab itself: it multiplied a poll's wall time, so 2 ms of preemption froze the worker for a second | It multiplies the thread's CPU time |
| `corrupt` always led to a full recovery | The node's alarms | It damaged every file, the record of term and vote included, so repair on an otherwise sound disk never ran | Small records are spared half the time |
| Overload did not end: one run logged 9.4 million cancellations for 1.18 million intents, and had not recovered after 130 s | 45,000 orders/s on overloaded cores | Every half failure timeout, an emitter proposed again each cancellation that it had not read back through its own backlog. So lag made records, which made lag: a simulated emitter seconds behind logged 1,961 for 67 intents. Also, while the lease was lapsed, every waiting emitter was asked again after every record. | The log node confirms a cancellation on the control link, and only one that a later renewal has overtaken is repeated. A longer timer would only move the lag at which this starts. Emitters that wait for the lease are asked once a poll. |
| A worker that stopped on a disk that stayed full broke P6 and P8 | A `disk-full` with no `for` | The checker excused only a log node's disk | It excuses the worker too |
| A jar whose class was no strategy cost 90 s and exit code 1 | A scenario with a wrong `class` | Only the class file's presence was checked | One strategy of each such table is started on trial while the scenario is read |
