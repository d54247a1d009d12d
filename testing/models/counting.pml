/* Early writes: a holder writes orders before the gateway's log has them, and is lost.
 * Strategy A emits beside the holder, and has intents 1 and 2. B emits at the other site, and has 3, and 4 after the takeover.
 * The holder sees the log late, and the log gets some first part of what it proposes.
 * gateway.pml shows that a takeover finds the first number not consumed, so here that is one step.
 * With -DTWICE the successor writes early too, and is lost while the first count may still be open.
 * With no -D flag this is docs/internals/gateway.md. Each -DM_... drops one rule. */
#define B(i) (1 << (i))
#define OF_A (B(1) | B(2))
#define OF_B (B(3) | B(4))
#ifndef CEILING
#define CEILING OF_A      /* 2: only intent 1 lies below the first ceiling, and a pulse raises that */
#endif
#define HEARTBEAT 5
#define MOST 6
#define FIRST(s) (((s) & 2) -> 1 : (((s) & 4) -> 2 : (((s) & 8) -> 3 : 4)))
#define SIZE(s) (((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define CHECK(name, cond) if :: !(cond) -> printf(name); assert(false) :: else fi

mtype = { Trading, Revoked, Fencing, Moved, Held, Lost, Cut, Reopened, Numbered, RollCall, Marked, Applied, Wrote, Submit, Mark, Received, Pulse };

/* The gateway's state. A is Moved once its second emitter trades. */
mtype right = Trading, login = Held;
byte next, exact, number[MOST], unanswered, concluded, seen;
byte ceiling = CEILING;    /* the intents whose causes lie below it */
byte doubtful, parked, logged, named, cut;
bool counting, fenceUnseen, heartbeat;

/* The holder, and A's first emitter. */
chan effects = [12] of { mtype, byte };
chan proposals = [12] of { mtype, byte, byte };
byte wire[MOST], given, written, marked, emitted, slow;
bool fenced, pulsed;
byte allowed = CEILING;

/* The second holder and its count. The first shows how numbers move, so this one only writes early. */
#ifdef TWICE
mtype successor = Held;
#else
mtype successor = Reopened;
hidden /* They stay 0, and would only take memory. */
#endif
byte wire2[MOST], written2, exact2, expected2, unlogged2, suspects2, named2, counting2, filled;
#define LAST_IS_OPEN (login == Reopened && successor == Reopened)
#define SECOND_HOLDS (login == Reopened && successor == Held)

/* The venue. A session Reject is not replayed. */
byte expected, has, matching, answers, rejected;
hidden byte i, n;
mtype kind;

inline take(o) {
  CHECK("BROKE resend\n", !(has & B(o)));
  CHECK("BROKE log-order\n", o % 2 == 0 || !(has & B(o + 1)));
  has = has | B(o)
}

inline forget(s) {
  unanswered = unanswered & ~(s);
  for (n : 1 .. 4) { number[n] = ((unanswered & B(n)) -> number[n] : 0) }; skip
}

inline conclude(s) { concluded = concluded | (s); doubtful = doubtful & ~concluded; forget(concluded) }

inline propose(what, first, second) { if :: login == Held -> proposals!what, first, second :: else fi }

inline admit(o) {
  if
  :: login == Held -> number[o] = next; next++; unanswered = unanswered | B(o); effects!Numbered, o
  :: login == Reopened -> take(o); conclude(B(o))
#ifdef M_DEAD_STILL_COUNT
     ; named = named | (B(o) & logged)
#endif
  :: else
  fi
}

inline apply() {
  proposals?kind, i, n;
  if
  :: kind == Wrote ->
#ifndef M_NO_SHIFT
     number[3] = ((unanswered & B(3)) && number[3] >= n -> number[3] + 1 : number[3]);
#endif
     number[i] = n; next++; exact = n + 1; unanswered = unanswered | B(i); seen = seen | B(i); doubtful = doubtful & ~B(i)
  :: kind == Submit -> if :: right == Trading -> seen = seen | B(i); admit(i) :: else fi; effects!Applied, 0
  :: kind == Mark -> exact = n; fenceUnseen = fenceUnseen && !i; effects!Marked, n
  :: kind == Pulse -> ceiling = OF_A; effects!Pulse, 0
  :: kind == Received -> conclude(B(i))
  fi;
  kind = 0
}

inline see() {
  effects?kind, i;
  if
  :: kind == Numbered -> wire[given] = i; given++; propose(Mark, fenced, given)
  :: kind == RollCall -> fenced = true; propose(Mark, true, given)
  :: kind == Marked -> marked = i
  :: kind == Pulse -> allowed = OF_A
  :: kind == Applied -> slow--
  fi;
  kind = 0
}

inline writeSecond(s) { i = FIRST(s); wire2[written2] = i; written2++; unlogged2 = unlogged2 | B(i) }

#define LEFT(s) ((s) & ~(unanswered | concluded | unlogged2))
#ifdef M_SUSPECT_AGAIN
#define A_IS_SUSPECT (right != Fencing)
#else
#define A_IS_SUSPECT (right == Moved)
#endif
#ifdef M_PASSES_THE_LOG
#define MAY_WRITE_EARLY (!fenced && written == given)
#elif defined(M_WRITES_PAST_FENCE)
#define MAY_WRITE_EARLY (!slow && written == given)
#else
#define MAY_WRITE_EARLY (!fenced && !slow && written == given)
#endif
#ifdef M_UNMARKED_HEARTBEAT
#define MAY_WRITE true
#else
#define MAY_WRITE (wire[written] != HEARTBEAT || written < marked)
#endif
#if defined(M_NO_ROLL_CALL)
#define IN_DOUBT (doubtful && counting)
#elif defined(M_NO_COUNT)
#define IN_DOUBT (doubtful && (fenceUnseen || login == Lost || login == Cut))
#else
#define IN_DOUBT ((doubtful & ceiling) && (fenceUnseen || counting))
#endif
#ifdef M_PASSES_THE_COUNT
#define BLOCKED(s) false
#else
#define BLOCKED(s) (counting && (logged & ~named & unanswered & (s)))
#endif

active proctype world() {
  do
  /* The holder. It goes on when it is lost, and only the cut stops what it writes. */
  :: d_step { emitted < 2 && login != Cut && login != Reopened && (allowed & B(emitted + 1)) && MAY_WRITE_EARLY ->
              emitted++; wire[given] = emitted; propose(Wrote, emitted, given); given++; written++ }
  :: d_step { emitted < 2 && login == Held -> emitted++; slow++; proposals!Submit, emitted, 0 }
  :: d_step { !pulsed && CEILING != OF_A && emitted == 1 && login == Held ->
              pulsed = true; proposals!Pulse, 0, 0
#ifdef M_UNCOMMITTED_CEILING
              ; allowed = OF_A
#endif
            }
  :: d_step { nempty(effects) -> see() }
  :: d_step { written < given && MAY_WRITE -> written++ }
  :: d_step { login == Held && (answers | rejected) ->
              i = FIRST(answers | rejected); proposals!Received, i, 0; answers = answers & ~B(i); rejected = rejected & ~B(i) }
  /* The venue. */
  :: d_step { expected < written && (login == Held || login == Lost) ->
              i = wire[expected]; wire[expected] = 0; expected++; if :: i != HEARTBEAT -> take(i); matching = matching | B(i) :: else fi }
  :: d_step { matching -> i = FIRST(matching); matching = matching & ~B(i); answers = answers | B(i) }
  :: d_step { matching & B(2) -> matching = matching & ~B(2); answers = answers | B(2) }
  :: d_step { matching & B(3) -> matching = matching & ~B(3); answers = answers | B(3) }
  :: d_step { matching && !rejected -> rejected = B(FIRST(matching)); matching = matching & ~rejected }
  /* The log. */
  :: d_step { login == Held && nempty(proposals) -> apply() }
  :: d_step { login == Held && !heartbeat -> heartbeat = true; next++; effects!Numbered, HEARTBEAT }
  :: d_step { ((login == Held && LEFT(B(3))) || (LAST_IS_OPEN && !LEFT(suspects2 & OF_B))) && LEFT(OF_B) && !BLOCKED(OF_B) -> i = FIRST(LEFT(OF_B)); admit(i) }
  :: d_step { (login == Held || (LAST_IS_OPEN && !LEFT(suspects2 & OF_A))) && right == Moved && LEFT(OF_A) && !BLOCKED(OF_A) -> i = FIRST(LEFT(OF_A)); admit(i) }
  :: d_step { right == Trading || right == Revoked ->
              right = Fencing; doubtful = OF_A & ~seen; fenceUnseen = (login == Held); if :: fenceUnseen -> effects!RollCall, 0 :: else fi }
  :: d_step { right == Fencing && parked -> conclude(parked); parked = 0 }
  :: d_step { right == Fencing && !parked && !IN_DOUBT -> right = Moved; doubtful = 0 }
  /* The takeover. The venue replays all that the log lacks, but for a Reject. */
  :: d_step { login == Held ->
              login = Lost; counting = true; fenceUnseen = false; right = (right == Trading -> Revoked : right);
              for (i : 1 .. 4) { if :: (unanswered & B(i)) && number[i] >= exact -> logged = logged | B(i) :: else fi };
              do :: proposals?_, _, _ :: empty(proposals) -> break od;
              answers = has & ~(matching | rejected | concluded) }
  :: d_step { login == Lost ->
              login = Cut; cut = expected;
              do :: effects?_, _ :: empty(effects) -> break od;
              for (i : 0 .. MOST - 1) { wire[i] = 0 };
              given = 0; written = 0; marked = 0; emitted = 0; slow = 0; fenced = false }
  :: d_step { (login == Cut || login == Reopened) && (answers & ~unlogged2) ->
              i = FIRST(answers & ~unlogged2); answers = answers & ~B(i);
              if
              :: suspects2 & B(i) -> named2 = named2 | B(i); conclude(B(i))
#ifdef M_SUSPECT_FOR_GOOD
                 ; named = named | (B(i) & OF_A)
#endif
              :: (unanswered | concluded) & ~suspects2 & B(i) -> named = named | (B(i) & logged); conclude(B(i))
              :: else -> named = named | B(i); parked = parked | B(i)
              fi }
  :: d_step { login == Cut && !answers ->
              login = Reopened;
              for (i : 1 .. 4) {
                if
                :: (unanswered & B(i)) && number[i] >= cut ->
                   forget(B(i))
#ifndef M_DEAD_STILL_COUNT
                   ; logged = logged & ~B(i)
#endif
                :: else
                fi
              }; skip }
  :: d_step { login == Reopened && counting && SIZE(named) + exact >= cut ->
              counting = false;
#ifndef M_SHIFTED_WAIT
              forget(logged & ~named)
#endif
            }
  /* The second holder, its loss and its takeover. A fill names an order once more. */
  :: d_step { SECOND_HOLDS && LEFT(OF_B) && !BLOCKED(OF_B) -> writeSecond(LEFT(OF_B)) }
  :: d_step { SECOND_HOLDS && right == Moved && LEFT(OF_A) && !BLOCKED(OF_A) -> writeSecond(LEFT(OF_A)) }
  :: d_step { SECOND_HOLDS && exact2 < written2 ->
              unanswered = unanswered | B(wire2[exact2]); unlogged2 = unlogged2 & ~unanswered; exact2++ }
  :: d_step { successor != Reopened && expected2 < written2 -> i = wire2[expected2]; expected2++; take(i); matching = matching | B(i) }
  :: d_step { SECOND_HOLDS ->
              successor = Lost; counting2 = true; unlogged2 = 0; suspects2 = LEFT(OF_B | (A_IS_SUSPECT -> OF_A : 0)) }
  :: d_step { counting2 && !filled && (has & ~(matching | rejected)) ->
              filled = true; answers = answers | B(FIRST(has & ~(matching | rejected))) }
  :: d_step { successor == Lost && !answers ->
              successor = Reopened;
              for (i : 0 .. MOST - 1) { if :: i >= expected2 && i < exact2 -> forget(B(wire2[i])) :: else fi; wire2[i] = 0 }; skip }
  :: d_step { LAST_IS_OPEN && counting2 && SIZE(named2) + exact2 >= expected2 -> counting2 = false; suspects2 = 0 }
  /* An operator is needed only for a lost Reject, and settles without sending. */
  :: d_step { LAST_IS_OPEN && rejected && !matching && !answers && !parked && (unanswered | doubtful | LEFT(suspects2)) ->
              i = FIRST(unanswered | doubtful | LEFT(suspects2)); conclude(B(i)) }
  :: timeout -> break
  od;
  CHECK("BROKE unresolved\n", concluded == (OF_A | OF_B) && (rejected || has == concluded))
}
