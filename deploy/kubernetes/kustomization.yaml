apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [guard.yaml, learner.yaml, worker.yaml, gateway.yaml]
# components: [autoscaling]
images:
  - {name: floorguard, newName: registry.example/floorguard, newTag: v1}
