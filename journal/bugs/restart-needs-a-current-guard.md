# A restarted gateway or worker needs a current guard in `--guards` (open)

- **Found by** the developer (a model) of [guard discovery](workers-know-only-first-guards.md).
- **Symptom.** After every guard in its flag was replaced and stopped, a gateway that restarts never becomes ready.
- **Cause.** Discovered guards are kept in memory, and pass only to a [restart for a new epoch](restore-strands-running-nodes.md). A gateway has no disk, nor has a worker without `--data-dir`.
- **Fix.** None: such a process has no other address to ask. A worker with `--data-dir` could store the list, and does not.
- **Test.** `TestGatewayRestartsAfterItsConfiguredGuardsAreReplaced`, which is expected to fail.
- **Cost.** None.
