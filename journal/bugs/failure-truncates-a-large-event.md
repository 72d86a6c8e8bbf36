# A failure within a large event leaves invalid JSON (open)

- **Found by:** an independent tester (a model), as a lead: a preemption cut an event of 145 kB.
- **Symptom:** The client gets a truncated event before the error frame, so its parser fails before it sees the code. On real processes, with a mock model server and a `DELETE` during the transfer:
  0 of 40 streams with events of 100 kB, 4 of 40 with 145 kB, and 16 of 40 with 1 MB.
- **Cause:** A gateway buffers at most 128 KiB of an incomplete event, and then writes it. The worker drops a failed job's output, so the rest never arrives.
- **Fix:** open. None was built. Three changes were considered.
  - Buffering whole events lets each stream use up to `--max-output-bytes` of the gateway's memory. Under the tenant's limit of unsent output, incomplete events could block each other.
  - Closing the connection avoids the invalid event, but loses the error frame.
  - The worker could serve a failed stream up to the end of the event. A cancellation's bill now relies on no output following it.
- **Test:** `TestFailureWithinALargeEventLeavesValidJSON`, expected to fail.
