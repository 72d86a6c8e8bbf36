# A keyless request from after a gateway's pause waited for the end of the resume period

- **Found by** an independent tester (a model) of keyless requests. A regression of b82d41f, in no release.
- **Symptom:** After a pause of 4 s, 8 of 8 new requests that ran for 300 ms took 903 to 970 ms, with a deadline of 500 ms (P7).
- **Cause:** Any keyless completion is withheld after 250 ms without a frame, and `confirmGateway` published none until `FrameResumeEnd`.
- **Fix:** Only the jobs that arrived before `FrameResumeStart` wait for `FrameResumeEnd`. They move to their own list, so a later completion still sends its `Ping`, and a frame does not scan them again.
- **Measured:** 299 to 317 ms in 8 requests. Of 36 requests whose clients left during a pause of 7.5 s, none is billed, as before.
- **Cost:** One slice in each session.
- **Test:** `TestResumingGatewayConfirmsALaterJob`.
