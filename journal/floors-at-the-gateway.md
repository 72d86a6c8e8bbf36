# Floors that a gateway missed

Each figure is from a real client on `floorguard dev`, on a shared machine, against `05e2e58`.

## A gateway that sends but does not receive

Two of six gateways lost all input from the guards, under 390 requests/s and a floor of 300. They sent attempts until their catalog was 1 s old.

| Option | Result |
|---|---|
| Confirm each ticket before it uses the floor | Not built: a round trip for every request |
| Hold in-floor attempts whenever best-effort ones are held | Not built: a new session waits for its first reply, so each failover would take a round trip more |
| Refund the floor when the gateway withdraws an attempt | Not built. The log would show more assured admissions than the reservation, and a request refused before the refund stays refused |
| Hold them while batches and a ping on the route are both unanswered | Chosen. In the window of the cut, the other gateways admitted 260 of 260, 260 of 260 and 266 of 266, against 200 each before |

A slow leader answers pings, so it delays nothing. What was sent in the first 45 ms still uses the floor: no design without a round trip can know of the cut sooner
than one round trip, and a shorter wait would ping on every slow commit.

The gateway's own statement that it never saw those decisions cannot close this. Take a floor of N, N attempts from gateway A, and then one from gateway B. If A was cut off
just before the replies, P1 wants B's attempt admitted. If it was not, P3 forbids that. The leader's inputs are the same in both cases until A's statement arrives,
and A cannot make it before it has missed a reply. So the leader would have to delay every above-floor decision until all in-floor ones are confirmed, and still decide
blindly when A is silent in both directions. A refund would help only the requests that come later in the same window, and needs a record that takes an admission back,
which the audit log, the reports and the checkers would all have to subtract. The unit is not spent twice: a retry with the same ID within 3 s takes the ticket over.

## A retry while the tenant is shed

Under a floor of 5 and 300 requests/s, 35 of 40 retries of an admitted key got 429, because the gateway shed without knowing the key.

| Option | Result |
|---|---|
| Never shed a keyed request | Not built: each would cost a learner call and a replicated log record |
| Send gateways a filter of admitted keys | Not built: 15 billion keys in the retention at the peak |
| Limit lookups to a rate for each tenant | Not built: past any fixed rate the fault returns, with the leader idle |
| Look the key up first, in a lane that the delay control limits | Chosen: 40 of 40. A retry takes a second round trip |

I expected a keyed flood to cost visibly more. At 40,000 requests/s on 6 cores, in two alternating pairs, the gateways took 20.3 and 25.0 µs a request before and 21.5
and 24.0 after; the guards 26.8 and 33.0 before, 26.9 and 30.9 after. The later build had other changes too. Floods of over 300,000/s were not run.

## Memory and bandwidth for bodies

Of 360 requests of 1 MB that ran 12 s, 93 were refused at a fixed 256 MiB, under model 0, which no report counted.

| Option | Result |
|---|---|
| Refuse every contract whose limits exceed a gateway | The default `max_request_bytes` at a floor of 5,000 needs 10 GiB. It would refuse every large contract |
| Drop a body once a worker has it | Not built. It needs an acknowledgement from the worker, and would bound memory by the queue and not by the run time. It is the next step if memory is short |
| Divide a pool in proportion to the needs | One large contract with the default size would take nearly all of it |
| Divide half the machine's memory, smallest need first; `apply` refuses a stated size that does not fit | Chosen: 360 of 360. With a limit of 20 MB forced, 82 refusals showed as 82 missed floors, against 0 |

A window's first floor of large bodies is no longer throttled. It is counted in requests: in bytes, a contract with the default size and small bodies would be exempt
far above its floor.
