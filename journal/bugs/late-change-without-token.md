# An admin request without a fencing token is ordered by its arrival

- **Found by** the developer (a model) of the [fencing tokens](late-admin-change.md).
- **Symptom.** A proxy delivers an `apply` with `prune` after its client has given up and a later `apply` has succeeded. It deletes the later one's tenant.
- **Cause.** Nothing in such a request tells it from a new one.
- **Fix.** It gets 428 ([design](../admin-checks.md)). 0.3.1 accepted it, so as not to break programs that follow the released API.
- **Test.** `TestLateChangeWithoutFencingTokenNeverFollowsALaterOne`.
