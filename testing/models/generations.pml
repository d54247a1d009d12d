/* Can an old disk serve beside a peer that does not know it for old?
 *
 * One member moves between two machines, with an empty disk, a copy of its disk, or whatever it left there.
 * A machine keeps its sync counter until it reboots. An operator may vouch for a disk that is current.
 * The two peers crash and reboot, and the disk of peer 0 may be stalled. Only the mover's generation is kept.
 * A flag -DM_NAME breaks one rule, and the check must then fail. */

#ifndef MOVES
#define MOVES 4
#endif

#define CONFIRMING 0
#define RECOVERING 1
#define SERVING 2
#define MAX(x, y) ((x) > (y) -> (x) : (y))

/* The mover's disk at each machine: its generation, where and in which it last served,
 * and whether it misses a time of service. */
byte generation[2], servedAt[2], servedIn[2];
bool old[2], counter[2];
byte at, moves, reboots, phase = SERVING;
bool taken;
#define own generation[at]

byte memory[2] = 1, disk[2] = 1, scratch[2] = 1;
bool rebooted[2];

#ifdef M_NO_SCRATCH
#define KEEP(p) skip
#else
#define KEEP(p) scratch[p] = memory[p]
#endif

#ifdef M_TELL_ONE
#define NOTED (disk[0] == own || disk[1] == own)
#else
#define NOTED (memory[0] == own && disk[1] == own)
#endif

#ifdef M_REBOOT_HEARS_ONE
#define HEARD(q) own
#else
#define HEARD(q) MAX(own, memory[q])
#endif

/* A disk that served elsewhere is vouched for only once the operator has cleared that machine. */
#ifdef M_VOUCH_ANYWHERE
#define MAY_VOUCH true
#else
#define MAY_VOUCH (servedAt[at] == at || !counter[1 - at])
#endif

/* A generation that no peer has saved, as after a vouch, could be taken a second time. */
#ifdef M_COUNT_UNTOLD
#define MAY_COUNT true
#else
#define MAY_COUNT (disk[0] == own || disk[1] == own)
#endif

#ifdef M_COUNTER_FOR_ANY_DISK
#define FITS (counter[at] && own)
#else
#define FITS (counter[at] && own && servedAt[at] == at && servedIn[at] == own)
#endif

inline start() { counter[at] = FITS; taken = false; phase = (counter[at] -> CONFIRMING : RECOVERING) }
inline move() { moves++; at = 1 - at }
inline serve() { phase = SERVING; old[1 - at] = (old[1 - at] || !old[at]) }
inline recover() { servedAt[at] = at; servedIn[at] = own; old[at] = false; serve() }

#define PEER(p, q) \
  :: d_step { own > memory[p] -> memory[p] = own; KEEP(p) } \
  :: d_step { memory[q] > memory[p] -> memory[p] = memory[q]; KEEP(p) } \
  :: d_step { disk[p] < memory[p] -> disk[p] = memory[p] } \
  :: d_step { memory[p] = MAX(disk[p], scratch[p]) } \
  :: d_step { memory[p] = disk[p]; scratch[p] = 0; rebooted[p] = true } \
  :: d_step { rebooted[p] -> disk[p] = HEARD(q); memory[p] = MAX(memory[p], disk[p]); disk[p] = memory[p]; rebooted[p] = false } \
  :: d_step { phase == CONFIRMING -> if :: memory[p] > own -> counter[at] = false; phase = RECOVERING :: else -> serve() fi }

/* The first thing that a peer says on a link is the generation, so one that knows a later one stops the mover. */
#define FOOLED(p) (!rebooted[p] && memory[p] <= own)

active proctype world() {
  d_step { own = 1; servedIn[0] = 1; counter[0] = true; old[1] = true };
  do
  :: atomic {
       if
       PEER(0, 1) PEER(1, 0)
       :: d_step { moves < MOVES -> move(); start() }
       :: d_step { moves < MOVES -> move(); own = 0; old[at] = true; start() }
       :: d_step { moves < MOVES && !old[at] ->
            move(); own = generation[1 - at]; servedAt[at] = servedAt[1 - at]; servedIn[at] = servedIn[1 - at];
            old[at] = false; start() }
       :: d_step { reboots < 1 -> reboots++; counter[at] = false; start() }
       :: d_step { counter[1 - at] = false }
       :: d_step { phase == SERVING && MAY_COUNT -> counter[at] = true }
       :: d_step { phase == RECOVERING && !taken -> taken = true; own = MAX(own, MAX(memory[0], memory[1])); own++ }
       :: d_step { phase == RECOVERING && taken && NOTED -> recover() }
       :: d_step { phase == RECOVERING && !old[at] && MAY_VOUCH -> own++; recover() }
       fi;
       if
       :: old[at] && phase == SERVING && (FOOLED(0) || FOOLED(1)) ->
          printf("BROKE old-disk-in-a-majority\n"); assert(false)
       :: else
       fi
     }
  od
}
