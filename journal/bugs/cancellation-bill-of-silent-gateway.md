# A cancellation is billed by a gateway's last statement

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** From reading. If a gateway or its link fails just as it writes the first content, a cancellation can be unbilled. If a retraction is
  lost in the same way, it can be billed.
- **Cause:** Only the gateway knows what it wrote, and the write and its statement are not atomic.
- **Open:** A second path through the leader narrowed it (`cancellation-bill-on-broken-link.md`). No protocol closes it: a crash just before the
  write and one just after it look alike, and stating the delivery first bills for content that was never written.
- **Narrowed:** Over HTTP/1.1 a gateway now asks the kernel before a stream's first token, so it states no content for a client that had left, and needs no retraction for it.
  Over HTTP/2 that would delay first tokens behind the connection's other input.
- **Test:** `TestNoContentIsReportedForAClientThatHadLeft`. `TestResultThatADeadGatewayHasWrittenStaysBilled` is expected to fail.
