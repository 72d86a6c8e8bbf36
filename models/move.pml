/*
 * A tenant moves from shard 0 to shard 1 and back, while attempts arrive in one window. The first two have the same
 * opaque request ID. Shards and gateways learn of each version of the catalog late or never.
 *
 * Version 0 has only owner 0. Move m adds owner m in version 3m - 2, makes owner m - 1 sealing in 3m - 1, and sealed in 3m.
 * Logs are abstracted as atomic steps. Elections lose only volatile state, so they add no behaviour here.
 *
 * Safety: a request ID is taken at most once, and the window gets exactly its floor.
 * Availability: a shard either decides an attempt or redirects it to a shard that can go on.
 */
#define LAST_VERSION 6
#define ATTEMPTS 3
#define FLOOR 1
#define ID(a) ((a) / 2)
#define SHARD(owner) ((owner) % 2)
#define LAST_OWNER(v) (((v) + 2) / 3)
/* The end of the move back drops owner 0, for which owner 2 answers. */
#define FIRST_OWNER(v) ((v) == LAST_VERSION -> 1 : 0)
#define IS_ACTIVE(owner, v) ((v) < 3 * (owner) + 2)
#define IS_SEALED(owner, v) ((v) >= 3 * (owner) + 3)
#ifdef BUG_SKIP_OPAQUE_IDS
#define IS_OPAQUE(a) false
#else
#define IS_OPAQUE(a) (ID(a) == 0)
#endif
/* The other request ID was created in the window, so an owner that was sealed before that cannot have it. */
#define IS_REQUIRED(owner, v, a) (!IS_SEALED(owner, v) || has_window[owner] || IS_OPAQUE(a))

/* Control. */
byte version;
bool has_window[3], has_window_begun;
/* Shards. taken is a set of request IDs. */
byte adopted[2], offered[2], taken[2];
/* Attempts, with their redirects. */
mtype = { unsent, sent, answered };
mtype phase[ATTEMPTS] = unsent;
byte target[ATTEMPTS], sequence[ATTEMPTS], inherited[ATTEMPTS];
/* What clients see. */
byte total_offered, total_assured;
byte owner;

inline advance_move() {
  if
  :: version < LAST_VERSION && version % 3 == 0 -> version++
#ifdef BUG_NO_PREPARE
  :: version % 3 == 1 -> version++
#else
  :: version % 3 == 1 && adopted[SHARD(LAST_OWNER(version))] == version -> version++
#endif
#ifdef BUG_END_WITHOUT_SEAL
  :: version % 3 == 2 ->
#else
  :: version % 3 == 2 && adopted[SHARD(LAST_OWNER(version) - 1)] == version ->
#endif
     has_window[LAST_OWNER(version) - 1] = has_window_begun; version++
  fi
}

inline send_attempt(a, v) {
  owner = FIRST_OWNER(v);
  do
  :: !IS_REQUIRED(owner, v, a) -> owner++
  :: else -> break
  od;
#ifdef BUG_TRUST_GATEWAY_CATALOG
  owner = (v + 1) / 3; sequence[a] = owner;
#endif
  phase[a] = sent; target[a] = SHARD(owner); owner = 0
}

inline answer_attempt(a) {
  phase[a] = answered; target[a] = 0; sequence[a] = 0; inherited[a] = 0
}

inline decide_attempt(a, s) {
  assert(!(taken[1 - s] & (1 << ID(a))));
  taken[s] = taken[s] | (1 << ID(a));
  total_offered++;
  total_assured = total_assured + (inherited[a] < FLOOR);
  assert(total_assured == (total_offered < FLOOR -> total_offered : FLOOR));
  offered[s] = inherited[a] + 1;
  answer_attempt(a)
}

/* This is Ledger.FindRoute. */
inline route_attempt(a, s) {
#ifdef BUG_DROP_COUNTS
  inherited[a] = 0;
#endif
  inherited[a] = (offered[s] > inherited[a] -> offered[s] : inherited[a]);
  owner = (sequence[a] > FIRST_OWNER(adopted[s]) -> sequence[a] : FIRST_OWNER(adopted[s]));
  assert(owner <= LAST_OWNER(adopted[s]));
  do
  :: !IS_REQUIRED(owner, adopted[s], a) || SHARD(owner) == s && !IS_ACTIVE(owner, adopted[s]) -> owner++
  :: else -> break
  od;
  if
  :: SHARD(owner) == s -> decide_attempt(a, s)
  :: else -> sequence[a] = owner; target[a] = SHARD(owner)
  fi;
  owner = 0
}

inline attempt_steps(a) {
  if
  :: phase[a] == unsent && has_window_begun ->
     select(gateway_version : 0 .. version); send_attempt(a, gateway_version); gateway_version = 0
  :: phase[a] == sent && (taken[target[a]] & (1 << ID(a))) -> answer_attempt(a)
  :: phase[a] == sent && !(taken[target[a]] & (1 << ID(a))) -> route_attempt(a, target[a])
  fi
}

active proctype system() {
  byte gateway_version;
end:
  do
  :: atomic { advance_move() }
  :: atomic { adopted[0] < version -> adopted[0]++ }
  :: atomic { adopted[1] < version -> adopted[1]++ }
  /* The opaque request ID may have been admitted in an earlier window. */
  :: atomic { !has_window_begun && version == 0 -> taken[0] = 1 }
  :: atomic { !has_window_begun -> has_window_begun = true }
  :: atomic { attempt_steps(0) }
  :: atomic { attempt_steps(1) }
  :: atomic { attempt_steps(2) }
  /* A ticket that never started frees its request ID, also on a sealed shard. */
  :: atomic { taken[0] & 1 -> taken[0]-- }
  :: atomic { taken[1] & 1 -> taken[1]-- }
  od
}
