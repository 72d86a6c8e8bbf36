# An HTTP/2 upload that was abandoned during a gateway's pause looked new

- **Found by:** a review (by a model) of the journal: the earlier fix covered only HTTP/1.1. Shown by a test of the HTTP server, not on a cluster.
- **Symptom:** A request of 320 kB, whose client had left a second before the gateway resumed, had an age of 0, and so would use a unit of the current window's floor.
- **Cause:** Its age was that of its last frame, which reaches the socket only once the gateway reads again.
- **Fix:** If the client has left, the age is the longest wait of any of the stream's frames.
- **Cost:** One reading of the clock for each frame of a request but the last.
- **Test:** `TestHTTP2UploadThatWasAbandonedDuringAPauseHasThePausesAge`.
