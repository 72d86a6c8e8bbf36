# Stalled readers paused all output of their tenant

- **Found by:** a lead of an independent tester (a model), reproduced on separate processes.
- **Symptom:** With 1,500 unread responses on a gateway, the tenant's next streams and large responses got no byte until those timed out. A client that
  has received much before it stalls has up to 128 minutes for that.
- **Cause:** Each stalled client held up to a block of 64 KiB, so about 1,100 of them reached the 96 MiB at which all output pauses.
- **Fix:** From 64 MiB on, a client gets 4 KiB at a time, and the worker sends no more than that for a Read. By calculation it takes at least 4,000 more
  stalled clients to reach the pause, which remains as the bound on memory. Closing them sooner would cut clients that read from a proxy's buffer.
- **Cost:** Node protocol 6. Above 64 MiB, each client of that tenant gets 4 KiB for each tick of 10 ms. Responses of up to 64 KiB are still written whole.
- **Test:** `TestStalledClientsDoNotStallTheirTenant`.
