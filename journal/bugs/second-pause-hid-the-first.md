# A second pause of a gateway hid the first, and a slow body's pause was not marked

- **Found by** an independent tester (a model) of the guards' changes. The developer found the expired hold from reading.
- **Symptom.** After two pauses 1 ms apart, or if a large body ended over 250 ms after a pause, `report` counted it in a later window and called both complete. A short pause after one beyond `request_timeout` ended held requests whose outcomes were unread.
- **Cause.** The gateway kept only its last pause, and compared that with the arrival of the request's last byte.
- **Fix.** It keeps a history, in which pauses within 250 ms of each other are one. A request marks from the first pause that had not ended 250 ms before its head arrived. Holds use the last long pause.
- **Cost.** A slow upload that a pause overlaps marks every window to its end. While pauses of over 100 ms recur within 250 ms, one such request marks all of that time.
- **Tests.** `TestLargeBodyMarksEveryPauseThatItMayHaveWaitedThrough`, `TestHoldOutlivesAShortPauseThatFollowsOneBeyondTheRequestTimeout`.

| Trials with a wrong, unmarked window, on processes with 20 bodies of 900 kB | Before | After |
|---|---|---|
| Two pauses 1 ms apart | 6 of 8 | 0 of 16 |
| The bodies end 1.2 s after the pause | 4 of 4 | 0 of 4 |

Without a pause, the slow bodies marked no window.
