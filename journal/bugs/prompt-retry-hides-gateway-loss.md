# A queued ticket whose gateway died resolved after 9 s if its client retried at once

- **Found by:** an independent tester (a model) of the scheduler.
- **Symptom:** 6 queued tickets, retried on another gateway 0.1 s after theirs was killed, ended 9 s after the kill. With a retry after 1.1 s they ended after 4 s.
- **Cause:** The scheduler learned of a lost gateway only when a queued ticket had no holder left.
- **Fix:** It also learns of it when the session of the job's gateway expires beside another holder.
- **Cost:** Such a ticket fails, as never started, 3 s after that expiry, where it could have waited until `queue_timeout`.
- **Test:** `TestQueuedTicketOfADeadGatewayResolvesInTimeAfterAPromptRetry`.
