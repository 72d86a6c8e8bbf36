# Placing leaderships by load

## Problem

[The handover of a slow leader](standby.md#a-slow-leader) and the return to a preferred guard had been tested only apart, and with one shard. Each handover at the peak stalls requests.

## What a model of three guards showed

The figures are from `placement_test.go`, which runs the real policy and speed meter on modelled machines.

| Case | Before | After | Change |
|---|---|---|---|
| A starved guard leads two shards | Both go to one voter | One to each | A voter's speed is divided among the shards that it would lead |
| A guard is starved every 20 s, for 10 minutes under load | 9 handovers | 1 | A leadership returns only at a low load, or from a guard that waits for cores |
| A saturated leader has 60% of its followers' speed | It stays | It moves within 1.5 s | After 0.9 s of saturation, a ratio of 1.5 suffices |

## Steal

On separate machines, a leader with 16% steal kept 150,000 requests/s beside followers with 1 to 2%. Deciding took 12.7 ms a step, and 5.1 ms on its successor. The speed takes the fastest of many
small hashes, which probably hides a contended host. So pongs now carry the machine's steal, and a loaded leader moves to a voter with 10 points less.

| Option | Result |
|---|---|
| A lower ratio of speeds | Not built. A leader's own load lowers its speed, so guards on one machine would rotate |
| Steal as it is now | 171 handovers in 10 modelled minutes, if steal follows the load |
| The steal that a guard had as a leader, for 30 s and doubling | 12 |
| **The same from 2 minutes** | At most 10 |

This rule has run only in the model.
