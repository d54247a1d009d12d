/* The log of one lane. Members 0 and 1 are the sites, and member 2 is the witness, which never leads.
 *
 * The model has elections, appends that travel before the leader's sync, relays between followers, commits
 * that any member decides, pulls, power cuts, and one old or empty disk. It has no time.
 * A flag -DM_NAME breaks one rule, and the check must then fail. */

#ifndef NT
#define NT 2              /* the highest term */
#endif
#ifndef CRASHES
#define CRASHES 1         /* restarts that lose only what was not synced */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1       /* restarts on an old or empty disk */
#endif
#ifndef DELAYED
#define DELAYED 0         /* whether an append between the sites can outlive its sender's term */
#endif
#ifndef FULL
#define FULL 0            /* whether the witness can end its recovery with no room to catch up */
#endif

#define W 2
#define FOLLOWER 0
#define CANDIDATE 1
#define ELECTED 2         /* a vote is on its way to it */
#define LEADER 3

/* A log of up to two entries is one byte: the first entry's term, plus 8 times the second's. */
#define LEN(l) (((l) >> 3) -> 2 : ((l) -> 1 : 0))
#define AT(l, i) ((i) == 2 -> (l) >> 3 : ((i) == 1 -> (l) & 7 : 0))
#define CUT(l, i) ((i) >= 2 -> (l) : ((i) == 1 -> (l) & 7 : 0))
#define LAST_TERM(l) AT(l, LEN(l))
#define RANK(l) (LAST_TERM(l) * 4 + LEN(l))
#define PREFIX(p, l) (CUT(l, LEN(p)) == (p))
#define COMMON(p, l) ((p) == (l) -> 2 : (((p) & 7) == ((l) & 7) -> 1 : 0))
#define MIN(x, y) ((x) < (y) -> (x) : (y))
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define CHECK(name, cond) if :: !(cond) -> printf(name); assert(false) :: else fi

byte term[3], lg[3], synced[3], role[3];
bool voted[3];
byte matched[3];                /* how much of the log is known to be that of this term's leader */
byte saidTerm[3], saidIndex[3]; /* a member's last claim of what it holds; others may read it late */
byte acked[3];                  /* the best claim that reached a leader in its term */
byte flyTerm[2], flyLog[2];     /* one delayed append from each site */
bool recovering[3];
byte heard, target;             /* who has answered the recovering member, and their best log */
byte owed;                      /* the best log that the witness has heard of and had no room for */
byte crashes, oldDisks;
byte committed, led;            /* history, which only the checks read */
byte x, y, t, l;                /* scratch */

/* Each rule, and its broken form. */

#ifdef M_HEAR_ONE
#define HEARD_ENOUGH(n) (heard != (1 << n))
#else
#define HEARD_ENOUGH(n) (heard == 7)
#endif

#ifdef M_FORGET_VOTE
#define SPEND_VOTE(n) skip
#else
#define SPEND_VOTE(n) voted[n] = true
#endif

#ifdef M_MARKER_WHILE_RECOVERING
#define TRUST_COUNTER(n) if :: synced[n] -> recovering[n] = false :: else fi
#else
#define TRUST_COUNTER(n) skip
#endif

#ifdef M_ACK_WHILE_RECOVERING
#define MAY_CLAIM(n) true
#else
#define MAY_CLAIM(n) (!recovering[n])
#endif

#ifdef M_DECIDE_WHILE_RECOVERING
#define MAY_DECIDE(n) true
#else
#define MAY_DECIDE(n) (!recovering[n])
#endif

#if defined(M_ANNOUNCE_BEFORE_SYNC)
#define HOLDS(n) (role[n] == LEADER -> LEN(lg[n]) : MIN(matched[n], synced[n]))
#elif defined(M_CLAIM_UNMATCHED)
#define HOLDS(n) synced[n]
#else
#define HOLDS(n) (role[n] == LEADER -> synced[n] : MIN(matched[n], synced[n]))
#endif

#ifdef M_DECIDE_BEFORE_OWN_SYNC
#define OWN(n) LEN(lg[n])
#else
#define OWN(n) synced[n]
#endif

#ifdef M_KEEP_OLD_ANNOUNCEMENT
#define REMEMBERS(n, p) true
#else
#define REMEMBERS(n, p) (!recovering[p] || !(heard & (1 << n)))
#endif

#ifdef M_POSITION_WITHOUT_TERM
#define SAID(n, p) (REMEMBERS(n, p) -> saidIndex[p] : 0)
#else
#define SAID(n, p) (saidTerm[p] == term[n] && REMEMBERS(n, p) -> saidIndex[p] : 0)
#endif

#ifdef M_DECIDE_OLD_TERM
#define DECIDABLE(n, i) (matched[n] >= (i))
#else
#define DECIDABLE(n, i) (AT(lg[n], i) == term[n])
#endif

#ifdef M_RELAY_ANY_LOG
#define MAY_RELAY(n) (lg[n] && !recovering[n] && role[n] == FOLLOWER)
#else
#define MAY_RELAY(n) (lg[n] && !recovering[n] && matched[n] && LAST_TERM(lg[n]) == term[n])
#endif

#ifdef M_PULL_UNCHECKED
#define BETTER(p, n) (lg[p] != lg[n])
#else
#define BETTER(p, n) (RANK(lg[p]) > RANK(lg[n]))
#endif

#ifdef M_VOTE_WHILE_BEHIND
#define OWED 0
#else
#define OWED target
#endif

inline stepDown(n) { role[n] = FOLLOWER; acked[n] = 0; matched[n] = 0 }

inline seeTerm(n, seen) {
  if :: seen > term[n] -> term[n] = seen; voted[n] = false; stepDown(n) :: else fi
}

inline adopt(n, other) {
  if :: !PREFIX(other, lg[n]) -> synced[n] = MIN(synced[n], COMMON(other, lg[n])); lg[n] = other :: else fi
}

inline append(n, inTerm, entries) {
  t = inTerm; l = entries;
  seeTerm(n, t); voted[n] = true; role[n] = FOLLOWER;
  adopt(n, l); matched[n] = MAX(LEN(l), matched[n])
}

inline oldDisk(n, keep) {
  oldDisks++; lg[n] = CUT(lg[n], keep); synced[n] = keep; stepDown(n);
  term[n] = AT(lg[n], keep); voted[n] = (keep > 0);
#ifndef M_NO_RESTART_RULE
  recovering[n] = true; heard = 1 << n; target = 0
#endif
}

/* Member p answers the recovering member n, and first forgets what n said in its earlier life. */
inline answer(n, p) {
  heard = heard | (1 << p);
#ifndef M_KEEP_OLD_ANNOUNCEMENT
  if :: n != W && p != W -> flyTerm[n] = 0; flyLog[n] = 0 :: else fi;
  if :: heard == 7 -> saidTerm[n] = 0; saidIndex[n] = 0 :: else fi;
#endif
#ifndef M_KEEP_OLD_ACK
  acked[p] = 0;
#endif
  l = CUT(lg[p], synced[p]);
  target = MAX(RANK(l), target);
#ifndef M_FORGET_TERM
  seeTerm(n, term[p])
#endif
}

inline claim(n) {
  if :: MAY_CLAIM(n) && HOLDS(n) -> saidTerm[n] = term[n]; saidIndex[n] = HOLDS(n) :: else fi
}

inline commit(n) {
  if :: MAY_DECIDE(n) && t && DECIDABLE(n, t) ->
        l = CUT(lg[n], t);
        CHECK("BROKE two-histories\n", PREFIX(l, committed) || PREFIX(committed, l));
        committed = (LEN(l) > LEN(committed) -> l : committed)
     :: else
  fi
}

/* A member commits what is on its own disk and on one other. It does not count the two others alone. */
inline decide(n, p, q) {
  x = SAID(n, p); y = SAID(n, q);
  if :: role[n] == LEADER -> acked[n] = MAX(acked[n], MAX(x, y)) :: else fi;
  t = MAX(acked[n], MAX(x, y)); t = MIN(t, OWN(n));
#ifdef M_COUNT_TWO_OTHERS
  t = MAX(t, MIN(x, y));
#endif
  commit(n)
}

/* Claims and commits only add to `committed`, so after every step they all happen at once. Then no
 * member that could win a vote, or give its log to a site that could, may lack a committed entry. */
inline settle() {
  if :: RANK(CUT(lg[W], synced[W])) >= owed -> owed = 0 :: else fi;
  claim(0); claim(1); claim(W);
  decide(0, 1, W); decide(1, 0, W); decide(W, 0, 1);
  for (x : 0 .. 2) {
    printf("| term %d log %d,%d synced %d role %d recovering %d ",
           term[x], lg[x] & 7, lg[x] >> 3, synced[x], role[x], recovering[x])
  };
  printf("| committed %d,%d\n", committed & 7, committed >> 3);
  for (x : 0 .. 2) { for (y : 0 .. 2) {
    CHECK("BROKE committed-entry-can-be-lost\n",
          x == y || recovering[x] || recovering[y] || RANK(lg[x]) < RANK(lg[y]) ||
          ((x == W || y == W) && RANK(lg[x]) < owed) || PREFIX(committed, lg[x]))
  } };
  t = 0; l = 0
}

/* What site c and member n do to each other: vote, pass on a term, append. */
#define PAIR(c, n) \
  :: d_step { role[c] == CANDIDATE && !recovering[n] && RANK(lg[c]) >= RANK(lg[n]) && (n != W || RANK(lg[c]) >= owed) && \
              (term[c] > term[n] || (term[c] == term[n] && !voted[n])) -> \
       seeTerm(n, term[c]); voted[n] = true; role[c] = ELECTED } \
  :: d_step { role[c] != FOLLOWER && term[c] > term[n] -> seeTerm(n, term[c]) } \
  :: d_step { term[n] > term[c] -> seeTerm(c, term[n]) } \
  :: d_step { role[c] == LEADER && term[c] >= term[n] -> append(n, term[c], lg[c]) } \
  :: d_step { role[c] == LEADER && term[c] >= term[n] && LEN(lg[c]) == 2 -> l = CUT(lg[c], 1); append(n, term[c], l) }

/* What site c does, whose other site is f: stand, lead, write, send late, pull, relay.
 * The sites are alike, so site 0 stands first. */
#define SITE(c, f) PAIR(c, f) PAIR(c, W) \
  :: d_step { role[c] != LEADER && !recovering[c] && term[c] < NT && (c == 0 || term[0] || term[1] || oldDisks) -> \
       t = term[c] + 1; seeTerm(c, t); voted[c] = true; role[c] = CANDIDATE } \
  :: d_step { role[c] == ELECTED -> \
       CHECK("BROKE two-leaders-in-a-term\n", !(led & (1 << (term[c] + 4 * f - 1)))); \
       role[c] = LEADER; led = led | (1 << (term[c] + 4 * c - 1)) } \
  :: d_step { role[c] == LEADER && LEN(lg[c]) < 2 -> lg[c] = (lg[c] -> lg[c] + 8 * term[c] : term[c]) } \
  :: d_step { DELAYED && role[c] == LEADER && lg[c] -> flyTerm[c] = term[c]; flyLog[c] = lg[c] } \
  :: d_step { flyTerm[c] && flyTerm[c] >= term[f] -> append(f, flyTerm[c], flyLog[c]); flyTerm[c] = 0; flyLog[c] = 0 } \
  :: d_step { role[c] == FOLLOWER && BETTER(W, c) -> seeTerm(c, term[W]); adopt(c, lg[W]); matched[c] = 0 } \
  :: d_step { MAY_RELAY(W) && (term[W] > term[c] || (term[W] == term[c] && role[c] != LEADER)) -> append(c, term[W], lg[W]) } \
  :: d_step { MAY_RELAY(c) && term[c] >= term[W] -> append(W, term[c], lg[c]) }

#define RECOVER(n, p) \
  :: d_step { recovering[n] && !(heard & (1 << p)) -> answer(n, p) } \
  :: d_step { recovering[n] && RANK(lg[p]) > RANK(lg[n]) -> t = LAST_TERM(lg[p]); seeTerm(n, t); adopt(n, lg[p]) }

/* What any member n does: sync, lose power, lose its disk, recover. */
#define MEMBER(n, p, q) RECOVER(n, p) RECOVER(n, q) \
  :: d_step { synced[n] < LEN(lg[n]) -> synced[n]++ } \
  :: d_step { crashes < CRASHES -> crashes++; lg[n] = CUT(lg[n], synced[n]); stepDown(n); TRUST_COUNTER(n); \
       if :: n == W && owed -> owed = 0; recovering[W] = true; heard = 1 << W :: else fi } \
  :: d_step { oldDisks < OLD_DISKS && term[n] -> oldDisk(n, 0) } \
  :: d_step { oldDisks < OLD_DISKS && synced[n] -> oldDisk(n, 1) } \
  :: d_step { recovering[n] && HEARD_ENOUGH(n) && RANK(CUT(lg[n], synced[n])) >= target -> \
       recovering[n] = false; heard = 0; target = 0; SPEND_VOTE(n) }

active proctype world() {
  do
  :: atomic {
       if
       SITE(0, 1) SITE(1, 0)
       MEMBER(0, 1, W) MEMBER(1, 0, W) MEMBER(W, 0, 1)
       :: d_step { FULL && recovering[W] && heard == 7 ->
            recovering[W] = false; owed = OWED; heard = 0; target = 0; voted[W] = true }
       fi;
       d_step { settle() }
     }
  :: timeout -> break
  od
}
