# A gateway's pause of over 4 s put its backlog into one window

- **Found by** a review of the gateway's code.
- **Symptom.** All requests that had waited over 4 s shared one window's floor, so in-floor requests got 429, and the report had no missed floor.
- **Cause.** A leader decides no arrival older than 5 s, so the gateway stamped those requests as 4 s old.
- **Fix.** They get `guard_unavailable`, and count in the window of their arrival.
- **Cost.** Their clients must retry; up to one window's floor of them was served before.
- **Test.** `TestBacklogTooOldToDecideIsRefusedInItsOwnWindows`.
