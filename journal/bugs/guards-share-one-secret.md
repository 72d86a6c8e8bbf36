# Open: on Kubernetes, each guard can read the others' keys

- **Found by** the author of the manifests.
- **Symptom.** A compromised guard's container can vote as all three.
- **Cause.** The pods of a StatefulSet have one template, so they mount one secret.
- **Options, on paper.** A `subPathExpr` of the pod's name hides the other keys, but Kubernetes does not update such a mount, so a renewed certificate would need a restart.
  A StatefulSet for each guard renames the pods and their volumes, which breaks running installations. Neither was built, since no Kubernetes cluster was at hand to test it.
  Encrypted results and authenticated metrics are new features.
- **Test.** `TestKubernetesGivesAGuardOnlyItsOwnKey`, an expected failure.
