/*
 * A tenant moves from shard 0 to shard 1 and back, while attempts arrive in one window. The first two have the same
 * opaque request ID. Shards and gateways learn of each version of the catalog late or never.
 *
 * Version 0 has only owner 0. Move m adds owner m in version 3m - 2, makes owner m - 1 sealing in 3m - 1, and sealed in 3m.
 * Logs are abstracted as atomic steps. A deposed leader keeps an old state, with which it redirects but cannot decide.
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
/* The shards' leaders, then a deposed leader of each. taken is a set of request IDs. */
#define DEPOSED(s) ((s) + 2)
byte adopted[4], offered[4], taken[4];
/* Attempts, with their redirects. */
mtype = { unsent, sent, answered };
mtype phase[ATTEMPTS] = unsent;
byte target[ATTEMPTS], sequence[ATTEMPTS], inherited[ATTEMPTS];
/* What clients see. */
byte total_offered, total_assured;
byte owner, leader;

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

/* This is Ledger.FindRoute, on the leader s. */
inline route_attempt(a, s) {
  leader = s;
  owner = (sequence[a] > FIRST_OWNER(adopted[leader]) -> sequence[a] : FIRST_OWNER(adopted[leader]));
  do
  :: !IS_REQUIRED(owner, adopted[leader], a) || SHARD(owner) == target[a] && !IS_ACTIVE(owner, adopted[leader]) -> owner++
  :: else -> break
  od;
  if
  :: leader != target[a] && SHARD(owner) == target[a] -> skip
  :: else ->
     assert(owner <= LAST_OWNER(adopted[leader]));
#ifdef BUG_DROP_COUNTS
     inherited[a] = 0;
#endif
     inherited[a] = (offered[leader] > inherited[a] -> offered[leader] : inherited[a]);
     if
     :: SHARD(owner) == target[a] -> decide_attempt(a, leader)
     :: else -> sequence[a] = owner; target[a] = SHARD(owner)
     fi
  fi;
  owner = 0; leader = 0
}

inline depose_leader(s) {
  adopted[DEPOSED(s)] = adopted[s]; offered[DEPOSED(s)] = offered[s]; taken[DEPOSED(s)] = taken[s]
}

inline attempt_steps(a) {
  if
  :: phase[a] == unsent && has_window_begun ->
     select(gateway_version : 0 .. version); send_attempt(a, gateway_version); gateway_version = 0
  :: phase[a] == sent && (taken[target[a]] & (1 << ID(a))) -> answer_attempt(a)
  :: phase[a] == sent && !(taken[target[a]] & (1 << ID(a))) -> route_attempt(a, target[a])
  :: phase[a] == sent && !(taken[DEPOSED(target[a])] & (1 << ID(a))) -> route_attempt(a, DEPOSED(target[a]))
  fi
}

active proctype system() {
  byte gateway_version;
end:
  do
  :: atomic { advance_move() }
  :: atomic { adopted[0] < version -> adopted[0]++ }
  :: atomic { adopted[1] < version -> adopted[1]++ }
  :: atomic { depose_leader(0) }
  :: atomic { depose_leader(1) }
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
