/* Takeover, without time. It shows that no intent is lost, repeated or reordered, even though an
 * old emitter here may send for ever: nothing below rests on a lease. lease.pml models those.
 *
 * One strategy makes NI intents on two replicas, under at most NE grants. The log is taken as
 * given. A holder keeps its grant however late the exchange answers, until it restarts or its
 * connection breaks. It starts at its own Fenced in the log, or sooner if the venue has answered
 * its fence with the last intent taken. Each flag -DM_... drops one rule, and must break a check. */
#ifndef NI
#define NI 3
#endif
#ifndef NE
#define NE 3
#endif
#ifndef MUST
#define MUST 0            /* a bit for each must-send intent */
#endif
#ifndef FAULTS
#define FAULTS 1          /* how many things may go wrong in one run */
#endif
#define B(i) (1 << (i))
#define NOBODY 2

mtype = { Intent, Grant, Fenced, Taken, Stale, Cancel };

/* What replay computes: at each replica (0 and 1), and at the end of the log (2). */
byte outbox[3], epoch[3], high[3], cancelled[3];
chan unread[2] = [24] of { mtype, byte, byte };   /* each backlog, as kind, epoch and argument */
byte intents, grants;
byte owner[NE + 1] = NOBODY;                      /* the living process that each grant names */

/* What each emitter keeps in memory alone. */
byte myGrant[2], myEpoch[2], sent[2], dropped[2];
bool live[2];                                     /* it has read its own Fenced */
byte resumed[2];                                  /* 1 + the last intent taken, by the venue's answer */
byte answer[NE + 1];                              /* that answer, on its way to each grant's holder */
chan conn[NE + 1] = [8] of { byte, byte };        /* each holder's connection; intent 0 is a fence */
byte proposed[NE + 1], lost[NE + 1];              /* cancellations on their way to the log, in any order */
byte late[NE + 1];                                /* word of orders that came too late, on its way back */

/* The exchange. */
byte exEpoch, exHas, exUsed, exLast;
chan reports = [12] of { mtype, byte, byte };

byte faults;
hidden byte k, e, a, n;

/* Until it reads Fenced, a holder that has the answer leaves alone what may have been taken. */
#if defined(M_ANSWER_SKIPS_NOTHING)
#define UNSETTLED(r) 0
#elif defined(M_PASSED_OVER_FORGOTTEN)
#define UNSETTLED(r) (B(resumed[r]) - 1)
#else
#define UNSETTLED(r) (live[r] -> 0 : B(resumed[r]) - 1)
#endif
#define ACTIVE(r) (live[r] || resumed[r])
#define TODO(r) (outbox[r] & ~sent[r] & ~dropped[r] & ~UNSETTLED(r))
#define LOWEST(m) (((m) & 2) -> 1 : (((m) & 4) -> 2 : 3))
#define NEXT(r) LOWEST(TODO(r))
#ifdef M_NO_OVERTAKEN
#define OVERTAKEN(r) false
#else
#define OVERTAKEN(r) (NEXT(r) < high[r])
#endif
#define CHECK(name, cond) if :: !(cond) -> printf(name); assert(false) :: else fi

inline apply(c) {
  if
  :: k == Intent -> outbox[c] = outbox[c] | B(a)
  :: k == Grant -> epoch[c] = e
  :: k == Fenced -> CHECK("BROKE false-halt\n", e <= epoch[c])   /* how lost history is noticed */
  :: k == Taken ->
#ifdef M_IGNORE_OLD_REPORTS
     if :: e < epoch[c] :: else ->
#endif
     outbox[c] = outbox[c] & ~B(a);
     high[c] = (a > high[c] -> a : high[c])
#ifdef M_IGNORE_OLD_REPORTS
     fi
#endif
  :: k == Stale -> outbox[c] = outbox[c] & ~B(a)                 /* reached only under M_STALE_IS_OUTCOME */
  :: k == Cancel ->
     if
#if defined(M_OLD_CANCEL_COUNTS)
     :: (outbox[c] & B(a)) ->
#elif defined(M_READ_AHEAD_EPOCH)
     :: e == epoch[2] && (outbox[c] & B(a)) ->
#else
     :: e == epoch[c] && (outbox[c] & B(a)) ->
#endif
        outbox[c] = outbox[c] & ~B(a); cancelled[c] = cancelled[c] | B(a)
     :: else
     fi
  fi
}

inline commit() {
  unread[0]!k, e, a; unread[1]!k, e, a; apply(2);
  CHECK("BROKE cancelled-and-accepted\n", !(cancelled[2] & exHas));
  CHECK("BROKE must-send-cancelled\n", !(cancelled[2] & MUST))
}

inline grant(r) {
  grants++; owner[grants] = r; k = Grant; e = epoch[2] + 1; a = grants; commit()
}

inline forget(r) { late[myGrant[r]] = 0; answer[myGrant[r]] = 0; resumed[r] = 0; myGrant[r] = 0; myEpoch[r] = 0; sent[r] = 0; dropped[r] = 0; live[r] = false }

inline replay(r) {
  unread[r]?k, e, a; apply(r);
  if
  :: k == Grant && owner[a] == r ->
     forget(r); myGrant[r] = a; myEpoch[r] = e; owner[a] = NOBODY; conn[a]!e, 0
#ifdef M_START_AT_GRANT
     ; live[r] = true
#endif
#ifdef M_ANY_FENCED
  :: k == Fenced && myGrant[r] -> live[r] = true
#else
  :: k == Fenced && e == myEpoch[r] -> live[r] = true; answer[myGrant[r]] = 0
#endif
  :: else
  fi;
  sent[r] = sent[r] & outbox[r]; dropped[r] = dropped[r] & outbox[r]
}

inline send(r, i) { a = i; conn[myGrant[r]]!myEpoch[r], a; sent[r] = sent[r] | B(a) }
inline cancel(r, i) { a = i; proposed[myEpoch[r]] = proposed[myEpoch[r]] | B(a); dropped[r] = dropped[r] | B(a) }

inline exchange(g) {
  conn[g]?e, a;
  if
  :: a == 0 ->
     if
#ifndef M_LATE_FENCE_LOWERS
     :: e < exEpoch ->
#ifdef M_HALT_ON_DIRECT_REPLY
        CHECK("BROKE false-halt\n", (myGrant[0] != g || exEpoch <= epoch[0]) && (myGrant[1] != g || exEpoch <= epoch[1]))
#else
        skip
#endif
#endif
     :: else -> exEpoch = e;
        answer[g] = (myGrant[0] == g || myGrant[1] == g -> exLast + 1 : 0);
#ifdef M_FENCED_JUMPS_QUEUE
        k = Fenced; commit()
#else
        reports!Fenced, e, 0
#endif
     fi
#ifndef M_NO_EPOCH_CHECK
  :: a && e < exEpoch ->
#if defined(M_STALE_IS_OUTCOME)
     reports!Stale, e, a
#elif defined(M_STALE_USES_ID)
     exUsed = exUsed | B(a)
#else
     skip
#endif
#endif
  :: else ->
     CHECK("BROKE resend\n", !((exHas | exUsed) & B(a)));     /* the exchange forgives no repeat */
     CHECK("BROKE log-order\n", a > exLast);
     CHECK("BROKE cancelled-and-accepted\n", !(cancelled[2] & B(a)));
     exHas = exHas | B(a); exLast = a; reports!Taken, e, a
  fi
}

/* The next order on a connection is past its age limit. It is not taken, and its sender is told. */
#define MAY_BE_LATE(g, i) (!(MUST & B(i)) && conn[g]?[eval(exEpoch), i])
inline refuse(g) {
  faults++; conn[g]?e, a;
#ifndef M_LATE_IS_NOT_TOLD
  late[g] = (myGrant[0] == g || myGrant[1] == g -> late[g] | B(a) : 0)
#endif
}

/* A new process or connection holds no grant. What the old one sent may or may not arrive. */
inline restart(r) {
  faults++;
  for (n : 1 .. NE) { if :: owner[n] == r -> owner[n] = NOBODY :: else fi };
  forget(r)
}
inline cutoff(g) { do :: len(conn[g]) > 0 -> conn[g]?_, _ :: else -> break od }

#define REPLICA(r) \
  :: d_step { len(unread[r]) > 0 -> replay(r) } \
  :: d_step { answer[myGrant[r]] && !live[r] -> resumed[r] = answer[myGrant[r]]; answer[myGrant[r]] = 0 } \
  :: d_step { ACTIVE(r) && TODO(r) && !OVERTAKEN(r) -> send(r, NEXT(r)) } \
  :: d_step { ACTIVE(r) && TODO(r) && (OVERTAKEN(r) || !(MUST & B(NEXT(r)))) -> cancel(r, NEXT(r)) } \
  :: d_step { late[myGrant[r]] -> cancel(r, LOWEST(late[myGrant[r]])); late[myGrant[r]] = late[myGrant[r]] & ~B(a) } \
  :: d_step { grants < NE && (grants || r == 0) -> grant(r) } \
  :: d_step { faults < FAULTS && grants && grants < NE -> restart(r) } \
  :: d_step { faults < FAULTS && grants < NE && len(conn[myGrant[r]]) > 0 -> cutoff(myGrant[r]); restart(r); skip }

#ifdef M_NO_CANCEL_RETRY
#define RETRY(g, i) false
#else
#define RETRY(g, i) ((myEpoch[0] == g && (dropped[0] & B(i))) || (myEpoch[1] == g && (dropped[1] & B(i))))
#endif
#define PROPOSAL(g, i) \
  :: d_step { faults < FAULTS && MAY_BE_LATE(g, i) -> refuse(g) } \
  :: d_step { (proposed[g] & B(i)) -> proposed[g] = proposed[g] & ~B(i); k = Cancel; e = g; a = i; commit() } \
  :: d_step { (proposed[g] & B(i)) && faults < FAULTS -> faults++; k = Cancel; e = g; a = i; commit() } \
  :: d_step { (proposed[g] & B(i)) && faults < FAULTS -> faults++; proposed[g] = proposed[g] & ~B(i); lost[g] = lost[g] | B(i) } \
  :: d_step { (lost[g] & B(i)) && RETRY(g, i) -> lost[g] = lost[g] & ~B(i); proposed[g] = proposed[g] | B(i) }
#define EPOCH(g) \
  :: d_step { len(conn[g]) > 0 -> exchange(g) } \
  PROPOSAL(g, 1) PROPOSAL(g, 2) PROPOSAL(g, 3)

/* Two ways to shrink the search. With -DREDUCE only an emitting replica has a backlog, since the
 * other's cannot be observed. With -DDROP_VOID as well, whatever belongs to a superseded epoch
 * vanishes at once. That takes two of the rules for granted, so it would hide their mutants. */
inline settle() {
  do
  :: len(unread[0]) > 0 && !ACTIVE(0) -> replay(0)
  :: len(unread[1]) > 0 && !ACTIVE(1) -> replay(1)
#ifdef DROP_VOID
  :: myEpoch[0] && myEpoch[0] < exEpoch -> forget(0)
  :: myEpoch[1] && myEpoch[1] < exEpoch -> forget(1)
#endif
  :: else -> break
  od;
#ifdef DROP_VOID
  for (n : 1 .. NE) {
    if :: n < exEpoch -> cutoff(n); skip :: else fi;
    if :: n < epoch[2] -> proposed[n] = 0; lost[n] = 0 :: else fi
  };
#endif
  skip
}

active proctype world() {
  do :: atomic { if
  :: d_step { intents < NI -> intents++; k = Intent; e = 0; a = intents; commit() }
  :: d_step { len(reports) > 0 -> reports?k, e, a; commit() }
  REPLICA(0) REPLICA(1)
  EPOCH(1) EPOCH(2)
#if NE > 2
  EPOCH(3)
#endif
#ifdef M_CANCEL_IN_FLIGHT
  :: d_step { live[0] && (sent[0] & ~dropped[0]) -> cancel(0, LOWEST(sent[0] & ~dropped[0])) }
#endif
#ifdef M_SEND_AFTER_CANCEL
  :: d_step { live[0] && (dropped[0] & ~sent[0]) -> send(0, LOWEST(dropped[0] & ~sent[0])) }
#endif
#ifdef M_SEND_OUT_OF_ORDER
  :: d_step { live[0] && (TODO(0) & 4) -> send(0, 2) }
#endif
#ifdef M_SKIP_WHILE_LEASE_LAPSED
  :: d_step { live[0] && TODO(0) && faults < FAULTS -> faults++; sent[0] = sent[0] | B(NEXT(0)) }
#endif
#ifdef M_RESTART_KEEPS_EPOCH
  :: d_step { live[0] && faults < FAULTS -> faults++; sent[0] = 0; dropped[0] = 0 }
#endif
#ifdef M_RECONNECT_KEEPS_EPOCH
  :: d_step { live[0] && faults < FAULTS -> faults++; cutoff(myGrant[0]); skip }
#endif
#ifdef M_TWO_GRANTS_ONE_EPOCH   /* as if a new leader had missed the last grant */
  :: d_step { grants && grants < NE -> grants++; owner[grants] = 1; k = Grant; e = epoch[2]; a = grants; commit() }
#endif
#ifdef M_REPORT_GAP             /* a report is skipped, or its number is used twice */
  :: d_step { reports?[Taken, _, _] && faults < FAULTS -> faults++; reports?_, _, _ }
#endif
#ifdef M_EXCHANGE_FORGETS_EPOCH /* it answered a fence that it had not saved */
  :: d_step { exEpoch > 1 && faults < FAULTS -> faults++; exEpoch-- }
#endif
  fi
#ifdef REDUCE
  ; d_step { settle() }
#endif
  }
  :: timeout -> break
  od;
  CHECK("BROKE unresolved\n", outbox[2] == 0 && (exHas | cancelled[2]) == B(NI + 1) - 2);
  CHECK("BROKE replicas-differ\n", cancelled[0] == cancelled[2] && cancelled[1] == cancelled[2] && !outbox[0] && !outbox[1])
}
