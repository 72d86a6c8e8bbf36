# The black-box check blamed a late ticket on a fault that had not taken its gateway or worker

- **Found by:** a developer (a model), with `TestPromisesUnderFaults` and 35% of 3 cores taken. It reported 3 of 1,627 tickets under P4's 5 s, about 8.7 s after a gateway's kill.
- **Cause:** The bound did not start at that kill, but at the 2 s pause of a worker. The tickets had been assigned to it and queued again without a start, in a queue of several seconds.
  The worker resumed, and such a ticket [may then stay queued](pause-shortens-queue-time.md). They failed with `gateway_lost` 3.9 s after the next fault cut a gateway off.
  That run's record is gone, so their gateway is inferred. In five repetitions of those faults, tickets of that worker failed in the same way, 3.6 s after the same cut.
- **A second error:** Those repetitions had 2 violations of another kind. A request ID had an earlier ticket, and an attempt that had ended seconds before the new ticket had used the faulty gateway.
- **Fix:** The rule skips an assignment that was undone within the bound, if its worker was paused and resumed within the bound. It skips an attempt that got another ticket, or that ended before the ticket's attempt arrived.
  A killed worker's ticket must still end within 5 s, even if it was queued again. The repetitions' record then had 0 violations in 1,089 checks, instead of 2 in 1,378. The product is unchanged.
- **Test:** `TestResolutionCountsOnlyTheTicketsOwnGatewayAndWorker`.
