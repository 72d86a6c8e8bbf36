# A resumed gateway billed the clients that had disconnected during its pause

- **Found by:** an independent reviewer (a model) of keyless requests, on real processes.
- **Symptom:** 36 of 36 keyless requests were billed in full, although their clients had left without a byte, after pauses of 1.5 and 7.5 s. 0.3.0 does the same. 2a86b96 brought it back for the longer pause.
- **Cause:** Any frame from the gateway published its withheld completions. It answered the worker's `Ping` before it had read its clients' disconnects.
- **Fix:** After a pause of 200 ms or more, a gateway's first frame to each worker with open calls is `FrameResumeStart`. The worker then withholds the completions of its earlier keyless jobs,
  also of those that end later, until `FrameResumeEnd`. The gateway sends that once it has run for a quarter of the pause, and at most 1 s.
- **First version:** Every pause extended the period. A gateway that ran for 30 ms of every 400 ms then completed 40 closed-loop requests in 15 s, instead of about 500. It now completes 280.
- **Considered, not built:** A delayed `Pong` would not cover the jobs that end just after the pause, because a `Dispatch` confirms them too.
  A poll of each socket would not show an HTTP/2 reset, or tell a close from a half-close.
- **Measured:** 0 of 36 are billed after 7.5 s, and 0 of 300 after 1.5 s.
- **Cost:** Two frame types. Keyless requests from before a pause end up to 1 s later. Later requests do not wait for the period (`resume-period-delayed-later-requests.md`).
- **Open:** The period is a time, and no proof. A disconnect that takes longer to be read is still billed, such as that of a stream whose client's round trip exceeds the period.
  So is one that is read after the `Dispatch` on a new connection to the worker. A second pause within the period gets only the rest of it, unless its own would be over twice as long.
  It can also shorten the period (`starved-gateway-prolonged-its-resume-period.md`).
- **Test:** `TestResumingGatewayConfirmsNoEarlierJob`, `TestResumePeriodPrecedesThePongAndEndsDespiteRepeatedPauses`. `TestDisconnectThatIsReadAfterTheResumePeriodIsNotBilled` is expected to fail.
