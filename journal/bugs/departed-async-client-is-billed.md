# A keyless asynchronous request was billed although its client never got the ID

- **Found by:** an independent tester (a model) of the core, from recorded histories.
- **Symptom:** A gateway was paused between the request and its 202, and the client left. 55 of 55 ran and stayed billed.
- **Cause:** The job was dispatched with the 202, whatever became of that write.
- **Fix:** Such a job is dispatched only once the kernel has taken the 202 for a connected client. Otherwise it is cancelled, unstarted.
- **Cost:** One more round of the event loop before the dispatch.
- **Test:** `TestSettlement`, `TestDeferredJobStartsOnlyIfItsClientGotTheTicket`. The first version of `TestSettlement` passed on the old code: its guard was paused for so long that the attempts were not sent.
