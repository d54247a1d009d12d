/* Gateway: one strategy, NI intents, NL logins, NT takeovers, an abstract committed gateway log.
 * The venue has sequence numbers and nothing else: no epochs, no deduplication, answers late and in any order.
 * There is no lease, and the venue drops no connection: an old holder's messages arrive whenever they like.
 * With no -D flag this is docs/internals/gateway.md. Each -DM_... drops one rule. */
#ifndef NI
#define NI 2
#endif
#ifndef NL
#define NL 1              /* 2 adds a spare login, or with FAR a second venue */
#endif
#ifndef FAR
#define FAR 0             /* bit i set: intent i is for a second venue, which has login 1 */
#endif
#ifndef LEG
#define LEG 0             /* 1: intent 2 is a later leg of intent 1 */
#endif
#ifndef NT
#define NT 2              /* connections beyond each login's first */
#endif
#ifndef MUST
#define MUST 2            /* bit i set: intent i never expires */
#endif
#ifndef FAULTS
#define FAULTS 1          /* worker failovers, withdrawals, refusals, halts, session rejects, crashes of the venue */
#endif
#define NC (NL + NT)
#define NN (4 + 3 * NT + NI * (NT + FAULTS + 1))   /* more than any number that a login reaches */
#define B(i) (1 << (i))
#define ALL (B(NI + 1) - 2)
#define NO_CUT 255

mtype = { Fencing, Waiting, Live, Dead, Dialing, Heard, Filling, Filled, Echoed, Trading };

/* The lane, which reads each report at once. takeover.pml covers replicas that lag. */
byte outbox = ALL, concluded, cancelled, booked, decided;
byte inherited, taken;    /* what the emitter was told with its FENCED: the intents without an outcome, and all that were taken */
mtype emitter = Live;
byte queue, oldQueue;     /* sent under the fenced epoch and not yet numbered; the same under older epochs */

/* The gateway's replicated state, by login. */
byte next[NL] = 2, known[NL] = 2;   /* the next number to give; all below `known` were consumed */
byte current[NL], hole[NL], cut[NL] = NO_CUT, unanswered[NL], cursor[NL];
bool open[NL] = true, revoked, held, voided;
byte number[NI + 1];                /* of each unanswered intent */
byte content[NL * NN];              /* number -> intent, or 0 for a session message */

/* Connections: what the log has given each to write, and how much of that has arrived. */
mtype phase[NC];
byte login[NC], logon[NC], arrives[NC], top[NC], heard[NC], echoBehind[NC];
byte conns;
bool broken[NL];                    /* the current connection has failed, so another is due */

/* The venue. */
byte expected[NL] = 2, matching[NL], stored[NL], store[NL * NI];
byte has, filled, rejected;
bool venueFailed;

byte faults, refused, refusing;     /* refusing: rejections by the gateway that wait for earlier answers */
hidden byte a, n, m, x;

#define LOWEST(s) (((s) & 2) -> 1 : (((s) & 4) -> 2 : 3))
#define AT(l) (FAR -> ((l) -> FAR : ALL & ~FAR) : ALL)      /* the intents of a login's venue */
#define WITH(i) AT(FAR & B(i))
#define LATER(i) (WITH(i) & ~(B(i + 1) - 1))
#define LEGS(i) ((LEG && i == 1) -> B(1) | B(2) : B(i))
#define EXPIRES(i) (!(MUST & B(i)) && !(LEG && i == 2))
#define TODO (outbox & ~(B(decided + 1) - 1))
#define NEXT LOWEST(TODO)
#define HEAD(l) LOWEST(queue & AT(l))
#define UNANSWERED (unanswered[0] | unanswered[NL - 1])
#define IS_CURRENT(c) (current[login[c]] == c)
#define CHECK(name, cond) if :: !(cond) -> printf(name); assert(false) :: else fi

inline cancel(i) {
  CHECK("BROKE cancelled-and-accepted\n", !(has & LEGS(i)));
  CHECK("BROKE must-send-cancelled\n", EXPIRES(i));
  outbox = outbox & ~LEGS(i); cancelled = cancelled | LEGS(i)
}

inline outcome(i) { outbox = outbox & ~B(i); concluded = concluded | B(i) }

inline answer(l, i) {
  known[l] = (number[i] >= known[l] -> number[i] + 1 : known[l]);
  unanswered[l] = unanswered[l] & ~B(i); number[i] = 0; outcome(i)
}

inline fence() {
#ifdef M_NO_EPOCH_CHECK
  oldQueue = queue;
#endif
  queue = 0; inherited = 0; taken = 0; revoked = false; voided = false; emitter = Waiting
}

/* Orders from a number on will never be consumed. They go back to the outbox by way of a new epoch. */
inline giveBack(l, from) {
  for (m : 1 .. NI) {
    if
    :: (unanswered[l] & B(m)) && number[m] >= from ->
       unanswered[l] = unanswered[l] & ~B(m); number[m] = 0;
#ifndef M_REFUSAL_OUTLIVES
       refusing = refusing & (B(m) - 1);
#endif
#ifndef M_NO_REVOKE
       if :: emitter != Waiting -> revoked = true; queue = 0 :: else fi
#endif
    :: else
    fi
  }; skip
}

inline admit(l, i) {
  content[l * NN + next[l]] = i; number[i] = next[l]; top[current[l]] = next[l]; next[l]++;
  unanswered[l] = unanswered[l] | B(i)
}

/* Connect: one number stays unused, the next is the Logon's, and the one behind it the TestRequest's. */
inline connect(l) {
  if :: open[l] -> open[l] = false; hole[l] = next[l] :: else fi;
#ifdef M_SPARE_RESENDS
  giveBack(l, 0);
#endif
#ifndef M_NO_SKIP
  next[l]++;
#endif
  current[l] = conns; login[conns] = l; phase[conns] = Dialing; broken[l] = false;
  logon[conns] = next[l]; arrives[conns] = next[l]; top[conns] = next[l] + 1; next[l] = next[l] + 2;
  conns++
}

inline drop(c) {
  if :: IS_CURRENT(c) -> broken[login[c]] = true :: else fi;
  phase[c] = Dead; logon[c] = 0; arrives[c] = 0; top[c] = 0; heard[c] = 0; echoBehind[c] = 0
}

/* A Logon that is too high is accepted, and the venue's ResendRequest names the number expected. */
inline takeLogon(c) {
  if
  :: logon[c] < expected[login[c]] -> drop(c)
  :: else -> heard[c] = expected[login[c]]; phase[c] = Heard
  fi
}

inline logCut(c) {
  x = login[c];
  if
#ifndef M_NO_HOLD
  :: heard[c] < known[x] -> held = true; CHECK("BROKE false-hold\n", venueFailed); drop(c)
#endif
  :: else ->
     phase[c] = Filling;
     if
#if defined(M_LAST_CUT)
     :: true -> cut[x] = heard[c]
#elif defined(M_FIRST_CUT)
     :: heard[c] <= hole[x] && cut[x] == NO_CUT -> cut[x] = heard[c]
#else
     :: heard[c] <= hole[x] -> cut[x] = heard[c]
#endif
     :: else
     fi
  fi
}

/* A GapFill acts only at the number expected. Otherwise it is ignored, and the Logon stays queued. */
inline takeGapFill(c) {
  x = login[c];
  if
#ifdef M_RESET_MODE
  :: expected[x] <= logon[c] ->
#else
  :: expected[x] == heard[c] ->
#endif
     expected[x] = logon[c] + 1; arrives[c] = logon[c] + 1
  :: else -> if :: IS_CURRENT(c) -> broken[x] = true :: else fi
  fi;
  phase[c] = Filled; heard[c] = 0
}

/* Or they get new numbers at once, in their order, and stay unanswered. No epoch hears of it. */
inline numberAgain(l, from) {
  for (m : 1 .. NI) {
#ifdef M_AGAIN_IN_REVERSE
    a = NI + 1 - m;
#else
    a = m;
#endif
#ifdef M_AGAIN_BELOW_CUT
    if :: (unanswered[l] & B(a)) -> admit(l, a) :: else fi
#else
    if :: (unanswered[l] & B(a)) && number[a] >= from -> admit(l, a) :: else fi
#endif
  }; skip
}

inline logOpen(c, again) {
  x = login[c];
#ifdef M_SILENCE_IS_UNSENT
  giveBack(x, 0);
#else
  cut[x] = (cut[x] > known[x] -> cut[x] : known[x]);
  if :: again -> numberAgain(x, cut[x]) :: else -> giveBack(x, cut[x]) fi;
#endif
  open[x] = true; known[x] = logon[c] + 2; hole[x] = 0; cut[x] = NO_CUT;
  phase[c] = Trading; echoBehind[c] = 0
}

inline take(i) {
  CHECK("BROKE resend\n", !(has & B(i)));
  CHECK("BROKE log-order\n", !(has & LATER(i)));
  CHECK("BROKE leg-alone\n", !(LEG && i == 2) || ((has | refused | refusing) & B(1)));
  CHECK("BROKE cancelled-and-accepted\n", !((cancelled | refused) & B(i)));
  has = has | B(i)
}

#define DUE(c) (phase[c] != Dead && arrives[c] <= top[c] && arrives[c] == expected[login[c]] && \
                (phase[c] == Filled || phase[c] == Echoed || phase[c] == Trading))
#define COMING(c) content[login[c] * NN + arrives[c]]

/* The venue consumes a connection's next message. One that is too high waits, and one too low never counts. */
inline consume(c) {
  x = login[c]; a = COMING(c); COMING(c) = 0;
  if
  :: a -> take(a)
  :: !a && phase[c] == Filled && arrives[c] == logon[c] + 1 -> phase[c] = Echoed; echoBehind[c] = stored[x]
  :: else
  fi;
  arrives[c]++; expected[x]++
}

inline trade(l, i) {
  matching[l] = matching[l] & ~B(i); filled = filled | B(i); store[l * NI + stored[l]] = i; stored[l]++
}

inline logReport(l, at) {
  a = store[l * NI + at];
  CHECK("BROKE fill-twice\n", !(booked & B(a)));
  booked = booked | B(a); answer(l, a); cursor[l] = at + 1
}

/* The venue goes back one number on an open login, having answered what it took. Only an unanswered request is written again.
 * A message that is lost and written again needs no step: it is one that arrives late. */
inline askAgain(c) {
  faults++; venueFailed = true; x = login[c]; expected[x]--; arrives[c]--;
  for (m : 1 .. NI) { if :: (unanswered[x] & B(m)) && number[m] == arrives[c] -> COMING(c) = m :: else fi }; skip
}

inline crash(l) {
  faults++; venueFailed = true;
  for (n : 0 .. NC - 1) { if :: n < conns && login[n] == l -> drop(n) :: else fi }; skip
}

/* The holder finds an order too old to write. It and the later ones go out as Heartbeats. */
inline withdraw(l, i, keepsEpoch) {
  faults++; x = number[i];
  for (n : x .. next[l] - 1) { content[l * NN + n] = 0 };
#ifndef M_WITHDRAW_UNLOGGED
  if
  :: keepsEpoch && emitter != Waiting && !revoked && !(inherited & B(i)) ->   /* the later ones return to their queue */
     queue = (queue | ((unanswered[l] | refusing) & LATER(i))) & ~LEGS(i); refusing = refusing & ~LATER(i);
     for (m : i .. NI) { if :: (unanswered[l] & B(m)) -> unanswered[l] = unanswered[l] & ~B(m); number[m] = 0 :: else fi };
     if :: emitter == Live -> cancel(i) :: else fi
  :: else -> giveBack(l, x)
  fi;
#endif
  skip
}

#ifdef M_OLD_CUT
#define MAY_CUT(c) true
#else
#define MAY_CUT(c) IS_CURRENT(c)
#endif
#if defined(M_NO_ECHO)
#define MAY_OPEN(c) ((phase[c] == Filled && cursor[login[c]] == stored[login[c]]) || phase[c] == Echoed)
#elif defined(M_OPEN_BEFORE_REPLAY)
#define MAY_OPEN(c) (phase[c] == Echoed)
#else
#define MAY_OPEN(c) (phase[c] == Echoed && cursor[login[c]] >= echoBehind[c])
#endif
#ifdef M_RESEND_UNREAD
#define ALL_READ(l) true
#else
#define ALL_READ(l) (cursor[l] == stored[l])
#endif
#define CONNECTION(c) \
  :: d_step { phase[c] == Dialing -> takeLogon(c) } \
  :: d_step { phase[c] == Heard && MAY_CUT(c) -> logCut(c) } \
  :: d_step { phase[c] == Filling -> takeGapFill(c) } \
  :: d_step { MAY_OPEN(c) && IS_CURRENT(c) -> logOpen(c, false) } \
  :: d_step { MAY_OPEN(c) && IS_CURRENT(c) -> logOpen(c, true) } \
  :: d_step { DUE(c) -> consume(c); if :: a -> matching[x] = matching[x] | B(a) :: else fi } \
  :: d_step { DUE(c) && COMING(c) && faults < FAULTS -> faults++; consume(c); rejected = rejected | B(a) } \
  :: d_step { DUE(c) && COMING(c) && faults < FAULTS -> consume(c); trade(x, a); expected[x]--; crash(x) } \
  :: d_step { phase[c] == Trading && IS_CURRENT(c) && arrives[c] > logon[c] + 2 && !matching[login[c]] && !rejected && \
              ALL_READ(login[c]) && faults < FAULTS -> askAgain(c) } \
  :: d_step { c < conns && phase[c] != Dead && !IS_CURRENT(c) -> drop(c) }

#ifdef M_ADMIT_BEFORE_OPEN
#define USABLE(l) (!held && phase[current[l]] != Dead)
#else
#define USABLE(l) open[l]
#endif
#ifdef M_ANY_LOGIN
#define ALONE(l) true
#else
#define ALONE(l) ((UNANSWERED & AT(l)) == unanswered[l])
#endif
#define READING(l) (phase[current[l]] == Filled || phase[current[l]] == Echoed || phase[current[l]] == Trading)
#define TOO_OLD(l, i) ((unanswered[l] & B(i)) && EXPIRES(i) && open[l] && phase[current[l]] == Trading && \
                       number[i] >= arrives[current[l]] && faults < FAULTS)
/* A session Reject is not replayed. If its connection is lost first, an operator settles that one order. */
#define INTENT(l, i) \
  :: d_step { (matching[l] & B(i)) -> trade(l, i) } \
  :: d_step { (unanswered[l] & rejected & B(i)) && open[l] -> rejected = rejected & ~B(i); answer(l, i) } \
  :: d_step { TOO_OLD(l, i) -> withdraw(l, i, true) } \
  :: d_step { TOO_OLD(l, i) -> withdraw(l, i, false) }
#if NI > 2
#define INTENTS(l) INTENT(l, 1) INTENT(l, 2) INTENT(l, 3)
#else
#define INTENTS(l) INTENT(l, 1) INTENT(l, 2)
#endif
#ifdef M_LEG_AT_ONCE
#define READY(l) (queue & AT(l))
#else
#define READY(l) ((queue & AT(l)) && !(LEG && HEAD(l) == 2 && ((queue | UNANSWERED | refusing) & B(1) & ~AT(l))))
#endif
#ifdef M_EARLY_REFUSAL
#define MAY_REFUSE(l) true
#else
#define MAY_REFUSE(l) (!(UNANSWERED & AT(l) & (B(LOWEST(refusing & AT(l))) - 1)))
#endif
/* The head of a queue gets a number, is too late, or is refused by the gateway itself. */
#define LOGIN(l) \
  :: d_step { conns < NC && !held -> connect(l) } \
  :: d_step { READY(l) && USABLE(l) && ALONE(l) -> a = HEAD(l); queue = queue & ~B(a); admit(l, a) } \
  :: d_step { READY(l) && EXPIRES(HEAD(l)) -> a = HEAD(l); queue = queue & ~LEGS(a); if :: emitter == Live -> cancel(a) :: else fi } \
  :: d_step { READY(l) && faults < FAULTS -> faults++; a = HEAD(l); queue = queue & ~B(a); refusing = refusing | B(a) } \
  :: d_step { (refusing & AT(l)) && MAY_REFUSE(l) -> a = LOWEST(refusing & AT(l)); refusing = refusing & ~B(a); refused = refused | B(a); outcome(a) } \
  :: d_step { READING(l) && cursor[l] < stored[l] -> x = cursor[l]; logReport(l, x) } \
  :: d_step { faults < FAULTS -> crash(l); expected[l] = 1; stored[l] = cursor[l] } \
  INTENTS(l)

inline reportFenced() {
  emitter = Live; inherited = UNANSWERED | refusing; taken = concluded;
#ifndef M_TAKEN_IS_ANSWERED
  taken = taken | inherited;
#endif
#ifdef M_NOTHING_INHERITED
  inherited = 0;
#endif
#ifdef M_REFUSAL_NOT_INHERITED
  inherited = UNANSWERED;
#endif
  skip
}
#if defined(M_OVERTAKEN_ANYWHERE)
#define OVERTAKEN (taken >> (NEXT + 1))
#elif defined(M_OVERTAKEN_FIRST_ONLY)
#define OVERTAKEN (NEXT != 2 * LEG && (taken & LATER(NEXT)))
#else
#define OVERTAKEN (NEXT != 2 * LEG && (taken & (LATER(NEXT) | ((LEG && NEXT == 1) -> LATER(2) : 0))))
#endif

active proctype world() {
  d_step {
    for (n : 0 .. NC - 1) { phase[n] = Dead };
    for (n : 0 .. NL - 1) { current[n] = n; login[n] = n; phase[n] = Trading; arrives[n] = 2; top[n] = 1 };
    conns = NL
  };
  do
  /* The emitter, with today's rules. */
  :: d_step { emitter == Live && TODO && (inherited & B(NEXT)) -> decided = NEXT }
  :: d_step { emitter == Live && TODO && !(inherited & B(NEXT)) && !OVERTAKEN -> decided = NEXT; queue = (revoked -> 0 : queue | B(decided)) }
  :: d_step { emitter == Live && TODO && !(inherited & B(NEXT)) && (OVERTAKEN || EXPIRES(NEXT)) -> decided = NEXT; cancel(decided) }
  /* A cancellation that is void, because the grant ends before it is logged. */
  :: d_step { emitter == Live && TODO && !(inherited & B(NEXT)) && EXPIRES(NEXT) && faults < FAULTS ->
              faults++; decided = ((LEG && NEXT == 1) -> 2 : NEXT); voided = true }
  :: d_step { emitter == Live && (revoked || voided) -> emitter = Fencing; decided = 0 }
  :: d_step { emitter != Fencing && faults < FAULTS -> faults++; emitter = Fencing; decided = 0 }
  /* The gateway's gate: a fence and its report. */
  :: d_step { emitter == Fencing -> fence() }
  :: d_step { emitter == Waiting -> reportFenced() }
  /* A halt, or a wait of a second, gives the queue back. */
  :: d_step { queue && emitter == Live && faults < FAULTS -> faults++; queue = 0; revoked = true }
  LOGIN(0)
#if NL > 1
  LOGIN(1)
#endif
  CONNECTION(0) CONNECTION(1)
#if NC > 2
  CONNECTION(2)
#endif
#if NC > 3
  CONNECTION(3)
#endif
#if NC > 4
  CONNECTION(4)
#endif
#ifdef M_NO_EPOCH_CHECK
  :: d_step { oldQueue && open[0] && ALONE(0) -> a = LOWEST(oldQueue); oldQueue = oldQueue & ~B(a); admit(0, a) }
#endif
#ifdef M_WRITE_BEFORE_COMMIT    /* the order is written, and a Connect gets into the log ahead of it */
  :: d_step { queue && open[0] && ALONE(0) && conns < NC -> content[next[0]] = HEAD(0); top[current[0]] = next[0]; connect(0) }
#endif
#ifdef M_UNLOGGED_HEARTBEAT     /* or Logout, from a holder that has been replaced */
  :: d_step { phase[0] == Trading && !IS_CURRENT(0) && top[0] + 1 == hole[0] -> top[0]++ }
#endif
#ifdef M_FILL_BEFORE_CUT        /* the GapFill is written, and a Connect gets into the log ahead of the Cut */
  :: d_step { phase[current[0]] == Heard && conns < NC -> phase[current[0]] = Filling; connect(0) }
#endif
#ifdef M_REPORT_TWICE
  :: d_step { phase[current[0]] == Filled && cursor[0] -> x = cursor[0] - 1; logReport(0, x) }
#endif
#ifdef M_NO_REPLAY              /* the successor goes on from the number of the venue's Logon */
  :: d_step { phase[current[0]] == Heard && cursor[0] < stored[0] -> cursor[0] = stored[0] }
#endif
  :: timeout -> break
  od;
  /* Nothing is owed if the venue's fault needs an operator, or the last connection allowed has failed. */
  if
  :: held || broken[0] || broken[NL - 1]
  :: else ->
     CHECK("BROKE fill-lost\n", booked == filled);
     CHECK("BROKE unresolved\n", outbox == 0 && (has | cancelled | refused) == ALL)
  fi
}
