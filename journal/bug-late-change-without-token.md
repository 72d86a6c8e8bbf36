# An admin request without a fencing token is ordered by its arrival (open)

- **Found by** the developer (a model) of the [fencing tokens](bug-late-admin-change.md).
- **Symptom.** A proxy delivers an `apply` with `prune` after its client has given up and a later `apply` has succeeded. It deletes the later one's tenant.
- **Cause.** Nothing in such a request tells it from a new one.
- **Fix.** None. Refusing requests without a token would break every program that follows the released API. The commands send tokens, and any program can.
- **Test.** `TestLateChangeWithoutFencingTokenNeverFollowsALaterOne`, which is expected to fail.
- **Cost.** None.
