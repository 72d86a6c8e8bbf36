#!/usr/bin/env bash
# Creates a cluster's secrets and the guards' first volumes in the current namespace. Run it once, before
# 'kubectl apply -k'. It stops at the first object that exists, so it cannot overwrite a cluster's data.
set -euo pipefail
directory=${1:?usage: bootstrap.sh NEW_DIRECTORY}
guards=(guard-0 guard-1 guard-2)

init_arguments=() secret_arguments=()
for guard in "${guards[@]}"; do
  init_arguments+=(--guard "$guard=$guard.guard:7000")
  for name in ca cert key; do
    secret_arguments+=("--from-file=$guard-$name.pem=$directory/$guard/credentials/$name.pem")
  done
done
floorguard init --dir "$directory" "${init_arguments[@]}" >/dev/null
kubectl create secret generic guard-credentials "${secret_arguments[@]}"
for role in gateway worker learner; do
  kubectl create secret generic "$role-credentials" "--from-file=$directory/$role/credentials"
done

for guard in "${guards[@]}"; do
  # The label and the anti-affinity put each volume where the StatefulSet can use it.
  kubectl create -f - <<MANIFEST
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-$guard}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
---
apiVersion: v1
kind: Pod
metadata: {name: seed-$guard, labels: {app: floorguard-seed}}
spec:
  securityContext: {runAsUser: 65532, fsGroup: 65532}
  terminationGracePeriodSeconds: 1
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: floorguard-seed}}}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: topology.kubernetes.io/zone
      whenUnsatisfiable: ScheduleAnyway
      labelSelector: {matchLabels: {app: floorguard-seed}}
  containers:
    - {name: seed, image: "busybox:1.37", command: [sleep, "3600"], volumeMounts: [{name: data, mountPath: /volume}]}
  volumes: [{name: data, persistentVolumeClaim: {claimName: data-$guard}}]
MANIFEST
  kubectl wait --for=condition=Ready --timeout=10m "pod/seed-$guard"
  tar -C "$directory/$guard" -c data | kubectl exec -i "seed-$guard" -- sh -c 'tar -C /volume -x && sync'
  rm -r "${directory:?}/$guard/data"
done
kubectl delete pods -l app=floorguard-seed
