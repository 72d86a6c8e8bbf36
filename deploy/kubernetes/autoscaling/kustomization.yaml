apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources: [worker.yaml]
patches:
  # Each "kubectl apply" would otherwise reset the autoscaler's count.
  - target: {kind: StatefulSet, name: worker}
    patch: '[{"op": "remove", "path": "/spec/replicas"}]'
