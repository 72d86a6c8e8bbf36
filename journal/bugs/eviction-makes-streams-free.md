# A tenant's idle connections made its streams free

- **Found by:** an independent tester (a model) of clients' histories, as a lead.
- **Symptom:** At `--max-connections 64`, a tenant kept 20 idle connections and opened 80 streams without keys. The gateway ended 36 assured ones, and 8,022 delivered tokens were not billed.
- **Cause:** Contracts' idle connections may take 7/8 of the limit, and in-floor requests 15/16. When both filled the gateway, it kept the idle ones and failed open requests, which is never billed.
- **Fix:** The chosen tenant's idle connections go first. In the same run no stream is ended, 21 are refused before any output, and every delivered token is billed.
- **Cost:** A request of that tenant that crosses such a close is reset. Before, an admitted one failed for certain.
- **Still open:** If that tenant has no idle connection, its stream is ended unbilled. From the code, HTTP/2 connections or another tenant's idle ones can cause that.
  The gateway must then refuse new connections, which may be in-floor (P1), close another tenant's (P9), bill its own failure, or leave the output free.
  The bill is not changed, for the reason that [a preempted stream](../no-free-output.md#a-tenants-own-preemption) has none.
- **Test:** `TestIdleConnectionIsEvictedBeforeARequestOfItsAccount`, and the expected failure `TestEvictedStreamWithoutAKeyIsNotFree`.
