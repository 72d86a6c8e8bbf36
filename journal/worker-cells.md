# Workers in cells

**Problem.** Every shard leader laid out the whole pool, and sorted it twice whenever one worker was drained: 17 to 27 ms on its deciding thread with 20,000 workers. A missed heartbeat cost 0.8 ms.
Shards owned contiguous ranges of slots, so one shard's growth shifted its neighbours' ranges.

## Options

| Option | Built | Result |
|---|---|---|
| Fixed cells, sized by floors | Equal fixed parts, in [allotments.md](allotments.md) | 46% useful work when one cell has the load |
| Arcs of a hash ring, sized by weights | No | Needs no state, but 60 workers a cell are 13% off, and control tolerates 2% |
| Overflow to the next cells on a ring | No | The neighbours may be full of conforming jobs while the lent slots are far away |
| **Control names each worker's cell by the allotment, and a shard follows its cell and a random sample** | Yes | Below |

The sample is two mean cells, or five times the shard's reserve, rounded up to a power of two. Up to 7 cells it is the whole pool. Pools of up to 512 workers keep their stripes. A pool with a worker
that cannot cancel is followed whole, because all shards must agree on its reserved slots. Shared suspects stay, since workers still pass between cells.

`BenchmarkChangeOneWorker`, 20,000 workers, one run each on shared cores, in ms:

| | 1 shard | 8 | 32 |
|---|---|---|---|
| Drain, before | 21.6 | 26.9 | 17.0 |
| Drain, after | 8.9 | 0.56 | 0.14 |
| Missed heartbeat, before | 0.91 | 0.80 | 0.82 |
| Missed heartbeat, after | 0.014 | 0.014 | 0.014 |

A drain still costs a few passes over the followed workers, so one shard with 20,000 gains little.

## Cost

`BenchmarkRules`, simulated, 2,000 workers, one seed, before and after:

| | Late | Useful work | Light tenants completed | Connections of a gateway |
|---|---|---|---|---|
| Step, 4 shards | 0, 0 | 95.3, 95.0% | 99.4, 99.4% | 756, 775 |
| Step, 16 shards | 27, 5 | 88.2, 88.8% | 94.2, 94.4% | 1,198, 1,320 |
| Floors of 76%, 16 shards | 65, 26 | 85.4, 85.0% | 72, 65% | 1,000, 1,168 |
| A quarter of the workers slows, 16 shards | 1,205, 1,273 | 54.7, 55.3% | 100, 100% | 251, 251 |

Unsteered gateways have up to 17% more connections, probably because shards no longer agree on the positions of a subset. About 500 lines were added and 110 deleted.

## What failed

- **Choosing the workers to move in bit-reversed order.** Dealt to the cells in turn, that gives each a contiguous block of IDs, and so often one zone. The order is now a hash.
- **Letting any cell give to a needier one** moved a third more workers than necessary. A donor now needs a surplus.
