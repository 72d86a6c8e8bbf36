# A gateway that was cut off got no outcome for a superseded ticket

- **Found by:** a review (by a model) of the journal and the docs.
- **Symptom:** A ticket failed without starting, and a retry took its request ID. The first client then got `guard_unavailable`.
- **Cause:** Outcomes were kept only by request ID.
- **Fix:** Such a failure is also kept under a key made of its ticket, and the gateway asks for that key when the ID no longer finds it.
- **Test:** `TestOutcomeOfASupersededTicketIsKept`, `TestHolderOfASupersededTicketAsksForItsOutcomeOnce`.
- **Cost:** Shard entry format 4, and a second request ID entry for each ticket that fails without starting.
