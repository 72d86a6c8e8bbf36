# A longer round trip collapsed the window for bodies

- **Found by:** an independent tester (a model) of the unreleased flow control.
- **Symptom:** After a round trip rose from 20 to 60 ms under load, or jittered, 67 to 88% of 500 kB conforming requests were late. Now none are.
- **Cause:** Any delay above the fastest answer counted as the window's own queue, and that minimum was forgotten only on an idle link.
- **Fix:** In the minimal window, the latency that the preceding blocks cannot explain counts as the path's. Reads share the rule.
  Taking the whole latency of the minimal window was tried first, and lengthened the queue on slow links.
- **Cost:** None measured.
- **Test:** `TestWindowRecoversFromADelayThatItDidNotCause`.
