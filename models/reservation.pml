/*
 * The control group moves reservations between two shards, which learn of each
 * version late or never. Capacity is fixed at the sum of the reservations, so any
 * early increase is an overcommit.
 *
 * Safety: the reservations of the shards that hold a lease never exceed capacity.
 */
#define CAPACITY 2
#define LEASE 1
#define MAX_TIME 3
#define MAX_VERSION 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Version { byte reserved[2]; byte last_time }

byte now, version, target = 1; /* target is shard 0's floor; shard 1 has the rest */
Version published[MAX_VERSION + 1];
byte hold[2], hold_version[2], hold_until[2];
byte adopted[2], lease_until[2], acknowledged[2];

#define RESERVED(s) published[version].reserved[s]
#define TARGET(s) ((s) == 0 -> target : CAPACITY - target)
#ifdef BUG_KEEP_EXPIRED_LEASE
#define IN_USE(s) published[adopted[s]].reserved[s]
#else
#define IN_USE(s) (now <= lease_until[s] -> published[adopted[s]].reserved[s] : 0)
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
  published[version].last_time = now
}

inline shard_steps(s) {
  if
  :: version < MAX_VERSION && TARGET(s) < RESERVED(s) ->
     hold[s] = MAX(hold[s], RESERVED(s)); hold_version[s] = version + 1; hold_until[s] = published[version].last_time + LEASE;
     publish(s)
  :: version < MAX_VERSION && TARGET(s) > RESERVED(s) && USABLE(0) + USABLE(1) <= CAPACITY -> publish(s)
  :: hold[s] > 0 && (acknowledged[s] >= hold_version[s] || now > hold_until[s]) -> hold[s] = 0
  :: adopted[s] < version -> adopted[s]++; lease_until[s] = published[adopted[s]].last_time + LEASE
  :: lease_until[s] < published[adopted[s]].last_time + LEASE -> lease_until[s] = published[adopted[s]].last_time + LEASE
  :: acknowledged[s] < adopted[s] -> acknowledged[s] = adopted[s]
  fi;
  assert(IN_USE(0) + IN_USE(1) <= CAPACITY)
}

active proctype system() {
  published[0].reserved[0] = 1;
  published[0].reserved[1] = 1;
end:
  do
  :: atomic { shard_steps(0) }
  :: atomic { shard_steps(1) }
  :: atomic { target = (target + 1) % (CAPACITY + 1) }
  :: atomic { now < MAX_TIME -> now++ }
  :: atomic { published[version].last_time < now -> published[version].last_time = now }
  /* A control election forgets the acknowledgements, but not the holds. */
  :: atomic { acknowledged[0] = 0; acknowledged[1] = 0 }
  od
}
