/* A FIX venue keeps a silent site's login busy. One strategy has intent 1 numbered there, at any point of its way, and wants
 * to send intent 2 on a surviving login. That login may cancel order 1 by its OrderID, again and again, and each answer may come
 * late or be lost. A drop copy repeats each report at any later time. The takeover is one step here, since gateway.pml checks it.
 * With no flag this is the design. Each -DM_... trusts something that proves nothing. */
#define B(i) (1 << (i))
#define CHECK(name, cond) if :: !(cond) -> printf(name); assert(false) :: else fi

mtype = { None, Gone, GoneAfterAFill, Unknown };

bool onItsWay;            /* intent 1 is in the lost site's socket, or in the hands of a holder that is only paused */
bool freed, takenOver;    /* the venue has dropped the old connection; the successor has opened the login */
byte has;                 /* the venue */
bool rests, filled;       /* order 1 there. A fill takes a part of it. */
bool copiedTaken, copiedFill, replayedFill;
bool named;               /* the books have order 1's OrderID */
bool crossing;            /* a cancel is on its way through the surviving login */
mtype answer = None;
byte outbox = 6, unanswered = 2, cancelled;
bool booked, ended;       /* what the strategy has been told of order 1 */

inline take(i) {
  CHECK("BROKE resend\n", !(has & B(i)));
  CHECK("BROKE cancelled-and-accepted\n", !(cancelled & B(i)));
  CHECK("BROKE log-order\n", i == 2 || !(has & B(2)));
  has = has | B(i); rests = rests || i == 1
}

inline outcome(i) { unanswered = unanswered & ~B(i); outbox = outbox & ~B(i); named = named || i == 1 }

/* A fill is known by its venue, order and ExecID, whichever login brings it. */
inline book() {
#ifdef M_FILLS_BY_LOGIN
  CHECK("BROKE fill-twice\n", !booked);
#endif
  booked = true; outcome(1)
}

/* The limits stop counting an order that has ended, so nothing of it may rest, or have filled unseen. */
inline end() {
  CHECK("BROKE ended-and-resting\n", !rests && !(onItsWay && !freed));
  CHECK("BROKE ended-before-its-fill\n", booked == filled);
  ended = true
}

#define RETURNED ((outbox & B(1)) && !unanswered)

active proctype world() {
  if :: onItsWay = true :: skip :: take(1); outcome(1) fi;
  do
  /* The venue. It cancels on disconnect only when it notices one. */
  :: d_step { onItsWay && !freed -> onItsWay = false; take(1) }
  :: d_step { rests && !filled -> filled = true }
  :: d_step { !freed -> freed = true; rests = false }
  :: d_step { crossing -> crossing = false; answer = (!rests -> Unknown : (filled -> GoneAfterAFill : Gone)); rests = false }
  /* The survivor. */
  :: d_step { (has & B(1)) && !copiedTaken -> copiedTaken = true; outcome(1) }
  :: d_step { filled && copiedTaken && !copiedFill -> copiedFill = true; book() }
  :: d_step { named && !ended && !takenOver && !crossing && answer == None -> crossing = true }
  :: d_step { answer != None -> answer = None }
  :: d_step { (answer == Gone || (answer == GoneAfterAFill && booked)) -> answer = None; end() }
  :: d_step { freed && !takenOver -> takenOver = true; if :: (has & B(1)) -> outcome(1) :: else -> unanswered = 0 fi }
  :: d_step { takenOver && filled && !replayedFill -> replayedFill = true; book() }
  :: d_step { RETURNED -> take(1); outcome(1) }
  :: d_step { RETURNED -> CHECK("BROKE cancelled-and-accepted\n", !(has & B(1))); cancelled = B(1); unanswered = 0; outbox = outbox & ~B(1) }
  :: d_step { (outbox & B(2)) && !(outbox & B(1)) -> take(2); outcome(2) }
#ifdef M_PASS_A_DOUBT
  :: d_step { (outbox & B(2)) -> take(2); outcome(2) }
#endif
#ifdef M_ANY_TOTAL_ENDS       /* the answer's CumQty is not compared with the books */
  :: d_step { answer == GoneAfterAFill -> answer = None; end() }
#endif
#ifdef M_REFUSAL_ENDS
  :: d_step { answer == Unknown -> answer = None; end() }
#endif
#ifdef M_SILENT_DROP_COPY     /* even a drop copy that is level with the venue */
  :: d_step { unanswered && copiedTaken == ((has & B(1)) != 0) -> unanswered = 0 }
#endif
#ifdef M_REFUSAL_IS_A_FENCE   /* the venue does not know the order yet */
  :: d_step { unanswered && !crossing && answer == None -> crossing = true }
  :: d_step { unanswered && answer == Unknown -> answer = None; unanswered = 0 }
#endif
#ifdef M_DISCONNECT_UNDOES    /* cancel on disconnect does not undo a fill */
  :: d_step { unanswered && freed -> unanswered = 0 }
#endif
  :: timeout -> break
  od;
  CHECK("BROKE fill-lost\n", booked == filled);
  CHECK("BROKE unresolved\n", !outbox)
}
