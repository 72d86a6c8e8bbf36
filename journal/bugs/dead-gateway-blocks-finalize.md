# A gateway whose machine had died blocked `upgrade finalize`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The command was still refused after 421 s, also after `gateway retire`.
- **Cause.** A guard listed the release of every open connection, until TCP gave up.
- **Fix.** It omits a connection without a ping or a heartbeat for 10 s.
- **Cost.** An old node that is paused for longer is disconnected by the finalize, like one that is down.
- **Test.** `TestRaisedVersionDisconnectsAndStopsOnlyANodeOfTheSameHistory` checks the list.
