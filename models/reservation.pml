/*
 * The control group moves reservations between two shards, which learn of each
 * version late or never. Capacity is fixed at the sum of the reservations, so any
 * early increase is an overcommit.
 *
 * Safety: the reservations of the shards that hold a lease never exceed capacity.
 * Timeliness: a moved floor begins one LEASE after its commit, and no hold remains then.
 */
#define CAPACITY 2
#define LEASE 1
#define MAX_TIME 3
#define MAX_VERSION 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Version { byte reserved[2]; byte lease_end }

byte now, version, target = 1; /* target is shard 0's floor; shard 1 has the rest */
Version published[MAX_VERSION + 1];
byte hold[2], hold_version[2], hold_until[2];
bool is_lease_limited; /* for both shards, which keeps the search small */
byte adopted[2], lease_until[2], acknowledged[2];

#define RESERVED(s) published[version].reserved[s]
#define TARGET(s) ((s) == 0 -> target : CAPACITY - target)
#ifdef BUG_KEEP_EXPIRED_LEASE
#define IN_USE(s) published[adopted[s]].reserved[s]
#else
#define IN_USE(s) (now <= lease_until[s] -> published[adopted[s]].reserved[s] : 0)
#endif
#ifdef BUG_IGNORE_LEASE_LIMIT
#define GRANTED_LEASE(s) (adopted[s] == version -> now + LEASE : published[adopted[s]].lease_end)
#else
#define GRANTED_LEASE(s) published[adopted[s]].lease_end
#endif
#ifdef BUG_COMMIT_AT_ONCE
#define CAN_DECREASE(s) true
#else
#define CAN_DECREASE(s) (published[version].lease_end < now + LEASE)
#endif
#ifdef BUG_NO_HOLD
#define USABLE(s) MAX(RESERVED(s), TARGET(s))
#else
#define USABLE(s) MAX(MAX(RESERVED(s), TARGET(s)), hold[s])
#endif

inline publish(s) {
  published[version + 1].reserved[1 - s] = RESERVED(1 - s);
  published[version + 1].reserved[s] = TARGET(s);
  version++;
  published[version].lease_end = (is_lease_limited -> published[version - 1].lease_end : now + LEASE)
}

inline shard_steps(s) {
  if
  :: version < MAX_VERSION && TARGET(s) < RESERVED(s) && CAN_DECREASE(s) ->
     hold[s] = MAX(hold[s], RESERVED(s)); hold_version[s] = version + 1; hold_until[s] = published[version].lease_end;
     assert(hold_until[s] < now + LEASE);
     publish(s)
  :: version < MAX_VERSION && TARGET(s) > RESERVED(s) && USABLE(0) + USABLE(1) <= CAPACITY -> publish(s)
  :: hold[s] > 0 && (acknowledged[s] >= hold_version[s] || now > hold_until[s]) -> hold[s] = 0
  :: adopted[s] < version -> adopted[s]++; lease_until[s] = GRANTED_LEASE(s)
  :: lease_until[s] < GRANTED_LEASE(s) -> lease_until[s] = GRANTED_LEASE(s)
  :: acknowledged[s] < adopted[s] -> acknowledged[s] = adopted[s]
  fi;
  assert(IN_USE(0) + IN_USE(1) <= CAPACITY)
}

active proctype system() {
  published[0].reserved[0] = 1;
  published[0].reserved[1] = 1;
  published[0].lease_end = LEASE;
end:
  do
  :: atomic { shard_steps(0) }
  :: atomic { shard_steps(1) }
  :: atomic { target = (target + 1) % (CAPACITY + 1) }
  :: atomic { now < MAX_TIME -> now++ }
  :: atomic { !is_lease_limited -> published[version].lease_end = now + LEASE }
  /* A limit may begin and end at any time, with or without a decrease. */
  :: atomic { is_lease_limited = !is_lease_limited }
  /* A control election forgets the acknowledgements, but not the holds. */
  :: atomic { acknowledged[0] = 0; acknowledged[1] = 0 }
  od
}
