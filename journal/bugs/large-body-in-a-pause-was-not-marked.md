# A large body that waited through a gateway's pause counted in a later window, without a mark

- **Found by** a reviewer (a model) of the changes to the promises, from reading. An earlier history check had seen two such requests.
- **Symptom.** `report` called the windows of the pause complete, although the manual of 0.4.0 promised a mark.
- **Cause.** The end of a body above the receive window arrives only once the gateway reads again. Only HTTP/2 requests were treated as uncertain.
- **Fix.** A contract's body of 32 KiB or more that ends within 250 ms after a pause marks the same windows.
- **Cost.** Such a pause, if it crosses the end of a window, makes the month `unknown` in `report --sla`, as for HTTP/2. For slower bodies, see `second-pause-hid-the-first.md`.
- **Test.** `TestWindowsOfAPauseAreIncompleteIfArrivalsMayHaveMerged`, in the gateway's state machine. It was not shown on real processes.
