# The learner's models

## Problem

T8 asks that a healthy learner cut the population's p99 by 25% against the baseline policy on unequal workers and requests, from the feed
alone, at about a microsecond per proposal with 2,000 workers. The baseline takes the less loaded of two random workers and already avoids
workers that are 2.5 times slower than their peers, so finding the broken worker earns nothing. The tail is large requests on workers that are
merely slower. No router can make a large request small: the last column below, every request at once on its fastest worker, bounds the gain.

## Design

- **Predictor.** Time = (fixed + a × prompt + b × output) × exp(speed + affinity × prompt share + contention × load). One three-parameter Kalman
  filter per pool holds the logarithms of the costs, and one per worker holds the rest. Variance grows with time, which follows drift, and after a
  3σ surprise, which follows a step. Outliers get Huber weights. The median and p99 are offsets tracked by descent on the pinball loss, from
  what was known before the request ran. The output length is the tenant's mean fraction of `max_tokens`, or its mean output without one.
  The form is close to the simulator's, though it reads none of its parameters. It has not been tested against a real model server.
- **Router.** Among 12 sampled workers, biased toward the fast ones, it minimizes time³ + 0.5 × utilization⁴ × speed³ × time.
- **Admitter.** It refuses best-effort requests once the pool has been saturated for longer than the request's predicted p99.

## Result, simulated

`go run ./experiments/routing`: the production scheduler and model over simple workers in virtual time, best-effort traffic only. The
reference has 64 workers with speeds within 2.7 times, lognormal sizes (σ 0.8), 10% noise and 60% load. The constants were tuned on seeds 1 and 2 of these
same settings; the table is the mean of seeds 101 to 105. All changes are against the baseline, except the column against the same learner with no guard.

| Setting | Baseline p99 | Learned p99 (worst seed) | p50 | p99.9 | Completed work | Work against unguarded | Fallback | Fastest-free p99 | Bound |
|---|---|---|---|---|---|---|---|---|---|
| reference | 314 ms | -40.3% (-32.4%) | +2% | -46% | -0.0% | +0.0% | 0% | -23.2% | -50.8% |
| 30% load | 310 ms | -42.6% (-33.8%) | -14% | -48% | +0.0% | +0.0% | 0% | -34.4% | -50.1% |
| 80% load | 315 ms | -38.2% (-31.7%) | +13% | -44% | +0.0% | +0.0% | 0% | -12.6% | -50.9% |
| 90% load | 324 ms | -30.9% (-24.2%) | +13% | -32% | +0.0% | +0.1% | 0% | -7.3% | -52.2% |
| 150% load | 553 ms | -50.8% (-49.0%) | -55% | -43% | +0.9% | -0.6% | 0% | +0.4% | -72.2% |
| 16 workers | 324 ms | -39.4% (-28.7%) | +2% | -46% | +0.0% | +0.0% | 0% | -22.3% | -46.3% |
| 500 workers | 307 ms | -41.0% (-39.9%) | -1% | -48% | +0.0% | +0.0% | 0% | -24.7% | -52.0% |
| equal workers | 290 ms | +0.2% (+0.7%) | -1% | +0% | +0.0% | +0.0% | 0% | +2.9% | -5.7% |
| speeds within 1.6x | 301 ms | -22.7% (-18.5%) | +4% | -26% | -0.0% | -0.0% | 0% | -9.9% | -31.7% |
| speeds within 5x | 267 ms | -43.1% (-35.9%) | +14% | -52% | -0.0% | -0.0% | 0% | -23.1% | -55.8% |
| only prompt/output skew | 283 ms | -28.6% (-27.3%) | -11% | -35% | +0.0% | +0.0% | 0% | -23.4% | -29.8% |
| equal requests | 97 ms | -23.1% (-16.9%) | -12% | -23% | +0.0% | +0.0% | 0% | -25.8% | -57.9% |
| no max_tokens | 314 ms | -29.2% (-24.1%) | -1% | -35% | +0.0% | +0.0% | 0% | -21.7% | -50.8% |
| noise 0.4 | 372 ms | -31.8% (-26.5%) | +7% | -38% | +0.0% | -0.0% | 0% | -18.9% | -47.6% |
| drift 40% | 286 ms | -47.1% (-43.4%) | +4% | -55% | +0.0% | +0.0% | 0% | -14.7% | -45.9% |
| contention 100% | 466 ms | -36.1% (-26.7%) | -2% | -42% | -0.0% | -0.0% | 0% | -10.9% | -66.7% |

"Fastest-free" is the design that lost: the fastest worker with a free slot, given the true speeds. It is close at low load, and wins when all
requests are equal. From 80% load on, small requests have taken the fast slots before the large ones arrive.

## Result, measured

The paired runs are in docs/learner.md: −33%, −33% and −19% on three seeds, and −37% and −24.6% on two traces that were not used for tuning.
Two of five miss the target. The machine was shared, with a load average of 28 to 64 on 32 cores, and 3 to 18% of the proposals missed the budget;
those requests are placed blindly, and 1% of the requests is all that a p99 needs.

Earlier runs compared two phases of one run, under load averages of 58 to 150. On `unequal.yaml`: −26%, −19%, −29%, −4% (half of that phase was in probation
after a restart), −17%, −25% and −20%, with 11 to 53% of the proposals missing. On the traces: −11% with a third missing, and −34% with under 7% missing, though
a trace's phases do not offer the same requests. The scenarios have not been run on an idle machine.

## Tuning

Change of p99 on seeds 1 and 2, for score = time^L + price × utilization^U × speed^S × time.

| Price | U | S | L | Reference | 90% load | Equal requests |
|---|---|---|---|---|---|---|
| 4 | 2 | 1 | 2 (first guess, with 2% exploration) | −31.7% | −19.2% | −4.9% |
| 4 | 4 | 1 | 2 | −32.1% | −13.9% | −6.4% |
| 1 | 4 | 1 | 2 | −38.2% | −15.7% | −23.5% |
| 1 | 4 | 1 | 3 | −41.7% | −18.5% | −25.6% |
| 1 | 4 | 1 | 4 | −42.0% | −19.8% | −27.1% |
| 0.7 | 2 | 0 | 3 | −34.2% | −6.8% | −27.1% |
| **0.5** | **4** | **3** | **3** | −41.5% | −30.9% | −27.6% |
| 0.25 | 4 | 4 | 3 | −42.2% | −28.5% | −29.1% |
| The chosen one with 8 candidates | | | | −40.5% | −24.3% | −26.6% |
| The chosen one with uniform sampling | | | | −37.7% | −28.0% | −26.6% |

The first guess priced slots too high, which is load balancing again. What matters at high load is that a fast slot costs much more than a slow one (S).
Exploration went from 2% to 0.5%, to stay below the 1% that a p99 ignores; that was not measured by itself.

## What failed

- **Estimating the guard's queue** as admitted proposals minus starts. The guard refuses some admitted requests and admits some refused ones, and the feed shows
  neither, so the estimate needed a leak and two clamps. The duration of saturation needs none. It was replaced before the next item was found, so the two were never compared fairly.
- **A wrong diagnosis.** At 150% load every policy had a p99 of 3.3 s, and the admitter was blamed. The experiment did not report the time in the worker's queue,
  so the scheduler took it for commit delay and kept deepening those queues.
- **Refusing made the tail worse** at 150% load: 593 ms, against 538 ms for the baseline and 426 ms with no refusals. The scheduler overrode refusals
  of heavy tenants as being below their fair share, and its fair queue then served them last. No admitter constant changed that; after a change to the scheduler, the gain is 51%.
  At 105% load the admitter alone takes the p99 from 555 ms to 235 ms (baseline: 691 ms).
- **`math.Exp` for each candidate**, and choosing while scoring, cost 956 ns per proposal. Five squarings, the scored fields first in the struct, and separate passes to
  sample, score and choose take 521 ns. The three were measured only together.

## Limits

With several shards, a model sees only its own shard's load on a worker. Two learners that share a batch each see half of a tenant's requests, so they label up to twice
its floor as assured. The router does not know a gateway's preferred subset of workers.

## Within gateway subsets

The learner does not know a request's gateway, so most proposals name a worker outside its subset, and the guard substitutes one of similar speed.
Simulated with 1,000 workers at 8 addresses and 32 gateways; the baseline's p99 is about 283 ms.

| Rule | Learned p99 |
|---|---|
| No subsets | 170 ms |
| The nearest speed among 2 samples, or 8 for a large job | 208 ms |
| For a large job, any faster worker among 16 | 199 to 203 ms |
| **Also follow a proposal on an address that the subset has** | 193 ms; 194 ms with 2,000 workers and 64 gateways |

More samples gained under 3%. The rest needs the subset in the learner's features, which was not built. On one machine at 90,000 to 180,000
requests/s the gain was only 14 to 18%, and at 14,400 on four cores there was none. The learners used well under half of their usual time for each
request there, so many proposals were probably skipped. The next section has the cause.

## Late proposals

A p99 is set by the largest few percent of the requests, and each of them that lacks a proposal is placed blindly. Simulated at 90,000 requests/s with 1,000 workers at 8 addresses, 32 gateways and a 15 ms commit;
the baseline's p99 is 297 ms. Whole 4 ms batches lose their proposals.

| Large job without a usable proposal | None lost | 15% | 40% |
|---|---|---|---|
| The baseline policy; outside the subset, any faster worker among 16 | 211 ms | 232 | 258 |
| The worker that the learner proposed most for large jobs lately, among 16; large is twice the mean | 204 | 211 | 217 |
| Large is 1.5 times the mean | 198 | 199 | 202 |
| The same among 8 | 201 | 203 | 206 |

The first row reproduces the 14 to 18% that were measured. The product samples 12. The counts replace the guard's own speed estimates for large jobs, so they also gain when nothing is lost. They come from the learner alone, and
end with its proposals, so the baseline policy is unchanged. Asking about the largest requests first was not built: most proposals are lost with their whole batch, not to the row limit.
