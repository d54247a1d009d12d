/* Leases, in discrete time. It shows that a holder cannot send once its right is granted away.
 * takeover.pml shows that no order is lost or repeated even if it does.
 *
 * One holder renews off the log. The leader answers with a length, its term, and the next position
 * of its log. The holder's log node passes the answer on once it has applied that position in that
 * term. A length above the usual one stands behind the holder's logged limit. A new leader
 * waits out that limit or the usual length, counting from when it got the last entry of earlier terms. At the earliest, that is when
 * the entry was written. Renewals and answers are delayed or lost, and a deposed leader goes on answering.
 *
 * Each flag -DM_... drops one rule, and must break the check:
 *   NO_POSITION        an answer waits for its position
 *   NO_TERM            an answer counts only in its term
 *   FROM_ANSWER        a lease runs from when it was asked for
 *   NO_FLOOR           a new leader waits for leases that it knows nothing of
 *   LIMIT_IGNORED      and waits for as long as the logged limit says
 *   FROM_EARLIER_ENTRY counting from the last entry, and from none before it
 *   LENGTH_UNLOGGED    a long lease is given only behind a limit that allows it
 *   LIMIT_FALLS_EARLY  the limit falls only to what is left of the long leases
 *   RECALL_ENDS_LEASE  a recall waits for the leases that were given before it */
#define SHORT 1
#define LONG 3
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define LESS(t) t = (t > 0 -> t - 1 : 0)

mtype = { Other, Raise, Lower, Recall, Grant };

/* The log. Positions count from 1. */
mtype kind[ENTRIES + 1];
byte termOf[ENTRIES + 1], last, committed;

/* How long ago an entry was written, up to what a limit exceeds the usual lease by. */
byte ageOf[ENTRIES + 1];
#ifdef M_FROM_EARLIER_ENTRY
#define QUIET ageOf[last - 1]
#else
#define QUIET ageOf[last]
#endif

/* The leader. Times count down to 0. */
byte term = 1, limit = SHORT, leaseLeft, longLeft, recallLeft;
bool recalled, granted;

/* The holder's log node, and the holder. */
byte applied, siteTerm = 1, told, holderLeft;
bool stopped;

/* Two renewals under way. Stage 1 is asked for, and stage 2 is answered. */
byte stage[2], age[2], length[2], answerTerm[2], position[2];

hidden byte i;

inline append(k) { last++; kind[last] = k; termOf[last] = term }

inline tell() { told++; stopped = stopped || kind[told] == Recall || kind[told] == Grant }

inline forget(r) { stage[r] = 0; age[r] = 0; length[r] = 0; answerTerm[r] = 0; position[r] = 0 }

inline answer(r, n) {
  stage[r] = 2; length[r] = n; answerTerm[r] = term; position[r] = last + 1;
  leaseLeft = MAX(leaseLeft, n);
  longLeft = (n == LONG -> LONG : longLeft)
}

inline confirm(r) {
  do :: told < applied -> tell() :: else -> break od;
#ifdef M_FROM_ANSWER
  age[r] = 0;
#endif
  holderLeft = (length[r] > age[r] -> MAX(holderLeft, length[r] - age[r]) : holderLeft);
  forget(r)
}

/* What is uncommitted is dropped. A leader that keeps it commits it first, which is a step above. */
inline elect() {
  do :: last > committed -> kind[last] = 0; termOf[last] = 0; ageOf[last] = 0; last-- :: else -> break od;
  term++; limit = SHORT; recalled = false; granted = false;
  for (i : 1 .. last) {
    limit = (kind[i] == Raise -> LONG : (kind[i] == Lower -> SHORT : limit));
    recalled = recalled || kind[i] == Recall;
    granted = granted || kind[i] == Grant
  };
#if defined(M_NO_FLOOR)
  leaseLeft = 0;
#elif defined(M_LIMIT_IGNORED)
  leaseLeft = (QUIET < SHORT -> SHORT - QUIET : 0);
#else
  leaseLeft = (limit == LONG -> LONG - QUIET : (QUIET < SHORT -> SHORT - QUIET : 0));
#endif
  longLeft = (limit == LONG -> LONG - QUIET : 0);
  recallLeft = (recalled -> leaseLeft : 0)
}

#ifdef M_NO_POSITION
#define REACHED(r) true
#else
#define REACHED(r) (applied >= position[r])
#endif
#ifdef M_NO_TERM
#define CURRENT(r) true
#else
#define CURRENT(r) (siteTerm == answerTerm[r])
#endif
#ifdef M_LENGTH_UNLOGGED
#define MAY_LENGTHEN true
#else
#define MAY_LENGTHEN (limit == LONG)
#endif
#ifdef M_LIMIT_FALLS_EARLY
#define MAY_LOWER true
#else
#define MAY_LOWER (longLeft <= SHORT)
#endif
#ifdef M_RECALL_ENDS_LEASE
#define FREE (recalled || leaseLeft == 0)
#else
#define FREE (recalled -> recallLeft == 0 : leaseLeft == 0)
#endif

/* A deposed leader's answer names a position beyond all that was committed in its term. */
#define RENEWAL(r) \
  :: d_step { stage[r] == 0 -> stage[r] = 1 } \
  :: d_step { stage[r] > 0 -> forget(r) } \
  :: d_step { stage[r] == 1 -> answer(r, SHORT) } \
  :: d_step { stage[r] == 1 && MAY_LENGTHEN -> answer(r, LONG) } \
  :: d_step { stage[r] == 1 && term > 1 -> \
       stage[r] = 2; length[r] = LONG; answerTerm[r] = term - 1; position[r] = 1; \
       do :: position[r] <= last && termOf[position[r]] < term -> position[r]++ :: else -> break od; \
       skip } \
  :: d_step { stage[r] == 2 && REACHED(r) && CURRENT(r) -> confirm(r) }

active proctype world() {
end:
  do
  :: atomic {
       if
       :: d_step {
            LESS(leaseLeft); LESS(longLeft); LESS(recallLeft); LESS(holderLeft);
            for (i : 0 .. 1) { age[i] = (stage[i] > 0 && age[i] < LONG -> age[i] + 1 : age[i]) };
            for (i : 1 .. last) { ageOf[i] = (ageOf[i] < LONG - SHORT -> ageOf[i] + 1 : ageOf[i]) };
            skip }
       RENEWAL(0)
#ifdef TWO_RENEWALS
       RENEWAL(1)
#endif
       :: d_step { last < ENTRIES -> append(Other) }
       :: d_step { last < ENTRIES && limit == SHORT -> append(Raise); limit = LONG }
       :: d_step { last < ENTRIES && limit == LONG && MAY_LOWER -> append(Lower); limit = SHORT }
       :: d_step { last < ENTRIES && !recalled && !granted ->
            append(Recall); recalled = true; recallLeft = leaseLeft }
       :: d_step { last < ENTRIES && !granted && FREE -> append(Grant); granted = true }
       :: d_step { committed < last -> committed++ }
       :: d_step { applied < committed -> applied++; siteTerm = MAX(siteTerm, termOf[applied]) }
       :: d_step { siteTerm < term -> siteTerm = term }
       :: d_step { told < applied -> tell() }
       :: d_step { term < TERMS -> elect() }
       fi;
       if
       :: granted && holderLeft > 0 && !stopped -> printf("BROKE sends-after-grant\n"); assert(false)
       :: else
       fi
     }
  od
}
