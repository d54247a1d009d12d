/* Can an old disk serve beside a peer that does not know it for old?
 *
 * One member moves to an empty machine, and may go back to the first, whose sync counter still fits its disk.
 * Its two peers crash and reboot, and the disk of peer 0 may be stalled. Only the mover's generation is kept.
 * A flag -DM_NAME breaks one rule, and the check must then fail. */

#define CONFIRMING 0
#define RECOVERING 1
#define SERVING 2
#define MAX(x, y) ((x) > (y) -> (x) : (y))

byte own = 1, phase = SERVING;  /* the mover */
bool taken, moved, back, servedElsewhere;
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

#define PEER(p, q) \
  :: d_step { own > memory[p] -> memory[p] = own; KEEP(p) } \
  :: d_step { memory[q] > memory[p] -> memory[p] = memory[q]; KEEP(p) } \
  :: d_step { disk[p] < memory[p] -> disk[p] = memory[p] } \
  :: d_step { memory[p] = MAX(disk[p], scratch[p]) } \
  :: d_step { memory[p] = disk[p]; scratch[p] = 0; rebooted[p] = true } \
  :: d_step { rebooted[p] -> disk[p] = HEARD(q); memory[p] = MAX(memory[p], disk[p]); disk[p] = memory[p]; rebooted[p] = false } \
  :: d_step { phase == CONFIRMING -> phase = (memory[p] > own -> RECOVERING : SERVING) }

/* The first thing that a peer says on a link is the generation, so one that knows a later one stops the mover. */
#define FOOLED(p) (!rebooted[p] && memory[p] <= own)

active proctype world() {
  do
  :: atomic {
       if
       PEER(0, 1) PEER(1, 0)
       :: d_step { !moved -> moved = true; own = 0; phase = RECOVERING }
       :: d_step { moved && !back -> back = true; own = 1; taken = false; phase = CONFIRMING }
       :: d_step { phase == RECOVERING && !taken -> taken = true; own = MAX(memory[0], memory[1]); own++ }
       :: d_step { phase == RECOVERING && taken && NOTED -> phase = SERVING; servedElsewhere = !back }
       fi;
       if
       :: back && servedElsewhere && phase == SERVING && (FOOLED(0) || FOOLED(1)) ->
          printf("BROKE old-disk-in-a-majority\n"); assert(false)
       :: else
       fi
     }
  od
}
