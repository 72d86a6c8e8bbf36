# Replacing the guards ended all capacity

- **Found by** two independent testers (models), of storage and of the operator's tools.
- **Symptom.** Once the last guard in the workers' `--guards` stopped, every worker expired, and all in-floor requests got `capacity_shortfall`.
- **Cause.** Gateways read the members from the catalog, but workers dialed only their flag.
- **Fix.** A guard with a current catalog sends a worker the members' addresses, at first and after each change. The worker dials configured and discovered guards side by side, so that dead addresses of one kind do not delay the other. A process that restarts still needs one current guard in its flag, as `member remove` now says.
- **Test.** `TestAllGuardsAreReplacedUnderLoad`, `TestDiscoveredGuardsAreDialedBesideConfiguredOnes`.
- **Cost.** A new frame in the node protocol.
