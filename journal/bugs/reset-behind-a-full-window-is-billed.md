# An HTTP/2 client whose reset waits behind a full window is billed

- **Found by:** a developer (a model), with `experiments/collapse.yaml --protocol http2` on 3 cores. Two gateways are stopped for 93% of 14 s, and clients time out after 5 s.
- **Symptom:** 971 and 456 requests without a key were billed and not credited in two runs, although their clients had left without a byte. In the second, they had left a median of 5.9 s before the outcome. Two runs over HTTP/1.1 had none.
- **Cause:** Before it writes a result, a gateway reads the input that its kernel has. A connection that is seconds behind has a full receive window, so the RST_STREAM is still in the client's kernel.
  The requests' own frames had reached the gateway's kernel a median of 9.3 s after they were sent, so their age looked harmless too.
- **State:** Not fixed. `TestClientWhoseResetWaitsBehindAFullWindowIsNotConfirmed` is expected to fail.

| Build, one run each | Wrong bills: unary, streams | Credits | On time in the collapse |
|---|---|---|---|
| Unchanged | 151, 305 | 586 | 46% |
| A result waits until a check finds at most 16 KiB unread | 0, 605 | 1,298 | 35% |
| A stream's first content waits for that too (`experiments/wait-for-an-open-window.patch`) | 0, 0 | 3,842 | 68% |

One run each cannot compare the shares on time. The patch confirms the cause, and was not shipped, because its wait has no bound: a flood that keeps a proxy's shared connection full would withhold every contract's response on it.
That cost is from reading, and was not measured. It also makes each first token wait for its connection's other input. Next to try: wait only for requests without a key, and measure a flood through one shared connection.
