# Requests that waited for a paused gateway named a later window

- **Found by:** the release's check (`../release-check.md`), and a review (by a model) of the gateway's code.
- **Symptom:** A body of 900 KB that was sent 2.5 s before a gateway resumed counted in the window of the resumption. A best-effort request that had waited 7 s was shed in the window of 4 s ago.
- **Cause:** A request's time was that of its last byte, which TCP holds back until the gateway reads. The refusal from the head still limited the age to 4 s, which `long-pause-merges-windows.md` had removed for the others.
- **Fix:** The time for which the head waited in the socket is subtracted from that of the last byte, but not to before the head. A refusal from the head uses its real age.
- **Cost:** A large body that has waited over 4 s now gets `guard_unavailable`, as a small one does.
- **Tests:** `TestLargeBodyThatWaitedForAPausedGatewayCountsInTheWindowOfItsHead`, `TestHeadTooOldToDecideIsShedInItsOwnWindow`.
- **Open:** A pause that begins after the head was read still moves the request, as does one on an HTTP/2 connection (`open-admission-edges.md`).
- **A regression of this fix:** [a step of the wall clock aged the head](wall-clock-step-ages-a-head.md).
