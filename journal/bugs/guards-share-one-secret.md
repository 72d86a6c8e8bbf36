# On Kubernetes, each guard could read the others' keys

- **Found by** the author of the manifests.
- **Symptom.** A compromised guard's container could vote as all three.
- **Cause.** The pods of a StatefulSet have one template, so they mounted one secret.
- **Fix.** Only a sidecar mounts the secret. Each second it copies its pod's three files, if they have changed, to a volume in memory, which the guard mounts read-only. A renewal still needs no restart.
- **Rejected.** Kubernetes does not update a mount with `subPathExpr`, so a renewed certificate would need a restart. A StatefulSet for each guard renames the pods and their volumes, which breaks running installations.
- **Cost.** Kubernetes 1.29, and the `busybox` image, which `bootstrap.sh` already uses. Root on a guard's node can still read the whole secret.
- **Not done.** Encrypted results and authenticated metrics are new features. The manual states that both are absent.
- **Test.** `TestKubernetesGivesAGuardOnlyItsOwnKey` checks the mounts, and runs the sidecar's command on directories. It also passed with BusyBox 1.35. **The manifest has not run on a Kubernetes cluster.**
