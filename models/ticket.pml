/*
 * One request ID, two attempts on two gateways, and one worker that may die.
 *
 * The log is abstracted as atomic ledger steps. A message, once sent, stays
 * deliverable for ever, which models delay, duplication and loss. Elections lose
 * only volatile state, so they add no behaviour here.
 *
 * Safety: the request runs at most once and is billed at most once.
 * Progress: no reachable state is a deadlock with an open ticket.
 */
#define ATTEMPTS 2
#define ASSIGNMENTS 3
#define BIT(a) (1 << (a))

mtype = { unknown, running, finished, rejected };

/* Ledger. */
bool open, shared, taken;
byte owner, assignment, last_assignment, bills;
/* Gateways, as sets of assignments. */
bool arrived[ATTEMPTS], holding[ATTEMPTS];
byte told[ATTEMPTS], dispatched[ATTEMPTS], undelivered[ATTEMPTS];
/* Worker, and the statements that it has sent. */
mtype job[ASSIGNMENTS + 1] = unknown;
byte watermark, runs, stops, said_rejected, said_finished;
bool dead;

inline close_ticket(frees_id) {
  open = false; taken = !(frees_id); assignment = 0; holding[0] = false; holding[1] = false
}

inline gateway_steps(g) {
  if
  :: !arrived[g] && !taken ->
     arrived[g] = true; holding[g] = true;
     if
     :: open -> shared = true
     :: else -> open = true; shared = false; owner = g
     fi
  :: holding[g] && assignment != 0 && !(told[g] & BIT(assignment)) -> told[g] = told[g] | BIT(assignment)
#ifdef BUG_TRUST_ANY_HOLDER
  :: assignment != 0 && (undelivered[g] & BIT(assignment)) -> assignment = 0
#else
  :: assignment != 0 && (undelivered[g] & BIT(assignment)) && !shared && owner == g -> assignment = 0
#endif
  fi
}

inline dispatch_steps(g, a) {
  if
  :: (told[g] & ~dispatched[g] & ~undelivered[g] & BIT(a)) -> dispatched[g] = dispatched[g] | BIT(a)
  :: (told[g] & ~dispatched[g] & ~undelivered[g] & BIT(a)) -> undelivered[g] = undelivered[g] | BIT(a)
  fi
}

inline worker_steps(a) {
  if
#ifdef BUG_NO_WATERMARK
  :: !dead && ((dispatched[0] | dispatched[1]) & BIT(a)) && job[a] == unknown ->
#else
  :: !dead && ((dispatched[0] | dispatched[1]) & BIT(a)) && job[a] == unknown && a >= watermark ->
#endif
     job[a] = running; runs++; assert(runs <= 1)
  :: !dead && job[a] == running -> job[a] = finished; said_finished = said_finished | BIT(a)
  :: !dead && (stops & ~said_rejected & BIT(a)) && job[a] == unknown && a >= watermark ->
#ifndef BUG_NO_FENCE
     job[a] = rejected;
#endif
     said_rejected = said_rejected | BIT(a)
  /* Another ticket's dispatch raises the watermark past a closed assignment, which is forgotten. */
  :: !dead && a <= last_assignment && a != assignment && watermark <= a && (a == 1 || watermark == a) ->
     watermark = a + 1; job[a] = unknown
  fi
}

active proctype system() {
  do
  :: atomic { gateway_steps(0) }
  :: atomic { gateway_steps(1) }
  :: atomic { dispatch_steps(0, 1) }
  :: atomic { dispatch_steps(0, 2) }
  :: atomic { dispatch_steps(0, 3) }
  :: atomic { dispatch_steps(1, 1) }
  :: atomic { dispatch_steps(1, 2) }
  :: atomic { dispatch_steps(1, 3) }
  :: atomic { worker_steps(1) }
  :: atomic { worker_steps(2) }
  :: atomic { worker_steps(3) }
  :: atomic { open && assignment == 0 && last_assignment < ASSIGNMENTS -> last_assignment++; assignment = last_assignment }
  :: atomic { assignment != 0 && !(stops & BIT(assignment)) -> stops = stops | BIT(assignment) }
  :: atomic { assignment != 0 && (said_rejected & BIT(assignment)) -> assignment = 0 }
  :: atomic { assignment != 0 && (said_finished & BIT(assignment)) -> bills++; assert(bills <= 1 && runs == 1); close_ticket(false) }
  :: atomic { open && assignment == 0 -> assert(runs == 0); close_ticket(true) }
  /* The worker's lease ends. It may only be cut off, and go on running. */
#ifdef BUG_SILENCE_IS_PROOF
  :: atomic { assignment != 0 -> assignment = 0 }
#else
  :: atomic { assignment != 0 -> close_ticket(false) }
#endif
  :: atomic { !dead -> dead = true }
  :: !open -> break
  od
}
