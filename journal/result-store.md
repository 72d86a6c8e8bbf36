# The result store

## The problem

A billed result lived only in its worker's memory, and reached a disk only at the end of a graceful stop. An independent check (by a model) recorded 722 billed results of 387,000 that no client could get,
nearly all asynchronous: after kills, lost zones and scale-downs. One running job also delayed the saving of all results, so a grace period of 30 s lost 10 of 10.
Fixes had meanwhile added a hand-over of results between live processes, with file locks and 15 state fields, and three frames that paused the retention.

## The design

- A completion without a waiting client is reported only once its object is durable. The worker tells the leader that the slot is free meanwhile. Without that, an outage of the store would fill the leader's view of the slots, and delay waiting clients.
- A result whose client waits is not written, unless its Ack is missing after 3 s, its gateway's connection closes, or the worker stops.
- Memory stays the first source. A gateway reads a shared store only if the worker is silent or has no result, so the store's latency and outages reach few fetches.
- A process reads its data directory on a miss. That replaces the hand-over.
- Each 64 KiB block has a checksum over the object's name, length and the block's index. A gateway can then verify a range, and continue a transfer at any offset.
- A miss is proof only if the store has a marker object. An empty mount point or a wrong bucket would otherwise turn every result into a credit.

## Options

Only the chosen design was built. The others were judged from the code.

| Question | Chosen | Rejected |
|---|---|---|
| Library | `gocloud.dev/blob`, one API for both kinds | The AWS SDK with separate code for directories |
| A store's outage | The completion waits, and fails unbilled at `request_timeout` | Reporting it anyway, or falling back to `--data-dir`: either bills a result that one machine's loss destroys |
| Outages and the retention | Keep a result past its retention while the worker holds under 1/16 of its limit. Only above that does a clock matter, which stops on the evidence in `Leases` and of pings | The availability frames, which a dead worker's objects cannot use. Keeping every result for `request_id_retention`, which would let abandoned ones refuse their tenant for a day |
| Who deletes from a shared store | The worker, at the Ack. Gateways only sweep by window | Gateways at each fetch: a retry of a lost response would find nothing |
| Results of 0.3.0 | `--import-results FILE`, matched by tenant, ticket and token counts | Loading them unasked: the file names no cluster, and its time proves nothing |
| A drained worker while no gateway runs | It waits, up to the outage timeout | Exiting after 30 s, which took a long outage for an upgrade. A second signal now loses nothing |

## What went wrong

- `fileblob` syncs neither the file nor its directory. The store syncs both through `BeforeWrite`. Syncing all four ancestors each time took 4.3 ms a write; syncing them once for each new directory takes 1.7 ms.
- The AWS SDK logged a line for every read from SeaweedFS, which sends no checksum. The store now asks for that validation only where S3 requires it.
- I first charged a stored result only its size. Results of 200 bytes would have needed 3 million inodes before the limit of 2 GiB, so each object now counts 8 KiB more.
- Results past their retention first yielded their room only at the next timer. An existing test admitted 72 jobs instead of 82; they now yield at each completion.

## Cost

These figures precede the [log for `--data-dir`](result-log.md).
`dev` with one guard, gateway and worker, a service time of 5 ms, and closed-loop clients, all on 4 cores of a busy machine that also ran SeaweedFS 4.18. Ranges are over 3 alternating runs of 4 s.
An asynchronous request is its submission and a waiting lookup, which polls every 10 ms.

| | 0.3.1 | No store | `--data-dir` | S3 |
|---|---|---|---|---|
| 128 waiting clients, requests/s | 8,840–8,970 | 9,170–9,350 | 9,000–9,510 | 9,080–9,170 |
| Worker CPU for each, µs | 15–16 | 13–14 | 12–13 | 13–14 |
| 4 asynchronous clients, median ms | 20.1–20.2 | 20.1–20.2 | 20.1–20.2 | 20.2 |
| 128 asynchronous clients, requests/s | 4,270–4,320 | 4,220–4,640 | 2,250–2,610 | 970–1,260 |
| Worker CPU for each, µs | 21–22 | 16–21 | 790–970 | 830–1,030 |
| Idle worker, resident MB | 27 | 35 | 35–36 | 40 |

An earlier run of 0.3.1, beside another test, gave 6,130 and 3,520 requests/s. With SeaweedFS paused under 560 asynchronous requests/s, waiting clients had a p99 of 16–19 ms and no error, against 23–26 ms while it ran.

The binary grew from 41 to 58 MB; that and the idle memory include the release's other changes. The product gained about 2,150 lines and lost 1,600.
A tenant's share holds about a quarter as many results of 2 KB. A shared store is bounded for each worker process, not in total: what dead processes leave stays until `request_id_retention`.
