apiVersion: v1
kind: Service
metadata: {name: guard}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: floorguard, role: guard}
  ports: [{name: node, port: 7000}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: guard}
spec:
  replicas: 3
  serviceName: guard
  # No guard is ready until a majority runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: floorguard, role: guard}}
  template:
    metadata:
      labels: {app: floorguard, role: guard}
    spec:
      # Service variables such as FLOORGUARD_PORT would be read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: floorguard, role: guard}}
      initContainers:
        # The pods share one secret. This sidecar gives the guard only its own files, and copies each renewal.
        - name: credentials
          image: busybox:1.37
          restartPolicy: Always
          command:
            - sh
            - -c
            - |
              trap 'exit 0' TERM
              while true; do
                for name in ca.pem cert.pem key.pem; do
                  cmp -s "$1/$name" "$2/$name" || { cp "$1/$name" "$2/.new" && mv "$2/.new" "$2/$name"; }
                done
                sleep 1
              done
            - sh
          args: [/secret/$(POD_NAME), /credentials]
          resources: {requests: {cpu: 10m, memory: 8Mi}}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          startupProbe: {exec: {command: [test, -f, /credentials/key.pem]}, periodSeconds: 1, failureThreshold: 60}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: credentials, mountPath: /credentials}
      containers:
        - name: guard
          image: floorguard
          args:
            - guard
            - --credentials=/credentials
            - --data-dir=/volume/data
            - --watermark-dir=/watermarks
            - --listen=:7000
            - --admin-listen=:7001
            - --peers=guard-0.guard:7000,guard-1.guard:7000,guard-2.guard:7000
            - --learners=learner-0.learner:7300
            - --ops-listen=:9100
          ports: [{name: admin, containerPort: 7001}, {name: ops, containerPort: 9100}]
          resources: {requests: {cpu: "4", memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          livenessProbe: {httpGet: {path: /healthz, port: ops}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: ops}, periodSeconds: 1, failureThreshold: 2}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /volume}
            - {name: watermarks, mountPath: /watermarks}
      volumes:
        - {name: credentials, emptyDir: {medium: Memory}}
        - name: secret
          secret:
            secretName: guard-credentials
            items:
              - {key: guard-0-ca.pem, path: guard-0/ca.pem}
              - {key: guard-0-cert.pem, path: guard-0/cert.pem}
              - {key: guard-0-key.pem, path: guard-0/key.pem}
              - {key: guard-1-ca.pem, path: guard-1/ca.pem}
              - {key: guard-1-cert.pem, path: guard-1/cert.pem}
              - {key: guard-1-key.pem, path: guard-1/key.pem}
              - {key: guard-2-ca.pem, path: guard-2/ca.pem}
              - {key: guard-2-cert.pem, path: guard-2/cert.pem}
              - {key: guard-2-key.pem, path: guard-2/key.pem}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
    # It reveals a rollback of the data volume, so exclude it from snapshots and restores.
    - metadata: {name: watermarks}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: guard}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: floorguard, role: guard}}
