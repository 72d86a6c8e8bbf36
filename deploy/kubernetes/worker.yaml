# These workers simulate. For a real model, add its server under initContainers with restartPolicy: Always,
# so that it stops after the agent, and pass --backend=http://127.0.0.1:PORT.
apiVersion: v1
kind: Service
metadata: {name: worker}
spec:
  clusterIP: None
  selector: {app: floorguard, role: worker}
  ports: [{name: node, port: 7200}]
---
# A replaced pod keeps its name and its volume, so it serves the results that its predecessor stored.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  replicas: 4
  serviceName: worker
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: floorguard, role: worker}}
  template:
    metadata:
      labels: {app: floorguard, role: worker}
    spec:
      # Service variables such as FLOORGUARD_PORT would be read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      # Longer than --drain-timeout, --shutdown-timeout and --result-retention, plus the longer of the last two for outages.
      terminationGracePeriodSeconds: 2120
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: floorguard, role: worker}}
      containers:
        - name: worker
          image: floorguard
          args:
            - worker
            - --name=$(POD_NAME)
            - --credentials=/credentials
            - --guards=guard-0.guard:7000,guard-1.guard:7000,guard-2.guard:7000
            - --listen=:7200
            - --advertise=[$(POD_IP)]:7200
            - --model=sim
            - --zone=$(POD_ZONE)
            - --slots=16
            - --capacity-rps=100
            - --data-dir=/data
            # On SIGTERM the worker drains itself, so it needs neither a preStop hook nor an admin token.
            - --drain-timeout=5m
            - --ops-listen=:9100
          ports: [{name: ops, containerPort: 9100}]
          resources: {requests: {cpu: 250m, memory: 3Gi}}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Kubernetes copies this label from the node since 1.35. Without it, the zone is unknown.
            - {name: POD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          # The AWS_* variables for the setting result_store.
          envFrom: [{secretRef: {name: result-store, optional: true}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          livenessProbe: {httpGet: {path: /healthz, port: ops}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: ops}, periodSeconds: 1, failureThreshold: 2}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: credentials, secret: {secretName: worker-credentials}}
  volumeClaimTemplates:
    - metadata: {name: data}
      # Above --max-unfetched-bytes.
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 4Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: floorguard, role: worker}}
