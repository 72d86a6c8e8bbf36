# The replica's components

## Problem

`replication/core.Node` had 94 methods in 8 files. Its fields were grouped in embedded structs, but any method could change any of them, so a reader of one file had to know all eight.

## Options

| Option | Decision |
|---|---|
| Pure components that return decisions, which `Node` carries out | Not built. Many steps call the Raft library and must see its outputs before they continue, as a proposal does for its index. Each would become two functions and a result type |
| A type for each file, with a pointer to `Node` | Not built: it only renames the receivers |
| Components with their own state, over a shared `replica` | Built |

Ten components have 3 to 11 methods each: `sender`, `writer`, `elector`, `recoverer`, `resumer`, and a leader's `quorumMonitor`, `pacer`, `proposer`, `transfer` and `fencer`. Each refers only to earlier ones.
`Node` keeps 33 methods, 18 of them its API. The last commit with the single type is the parent of 113e0c2.

What stays shared is the library's state, the log, the disk's sequences, the recovery step, the detector and the peers: most components read each of them. The one call upwards is the `driver`
interface, with two methods. Its call sites are therefore the places where a leadership can end in the middle of a function, which was invisible before.

The compiler found one cycle: beginning an epoch read the transfer's target. That condition moved to the caller.

## Checks

The hashes of all messages, writes, events and deadlines were equal before and after in the package's 1,334 simulations, with 500 seeds of random faults. So were the message hashes of 500 seeds
of the whole system. Eight fault schedules took 0.44 to 0.48 s before and 0.43 to 0.55 s after, alternated three times on a shared machine.
