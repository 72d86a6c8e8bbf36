apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app: floorguard, role: gateway}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway}
spec:
  replicas: 3
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector: {matchLabels: {app: floorguard, role: gateway}}
  template:
    metadata:
      labels: {app: floorguard, role: gateway}
    spec:
      # Service variables such as FLOORGUARD_PORT would be read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      # Longer than --drain-delay plus --drain-timeout plus 6 s.
      terminationGracePeriodSeconds: 620
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: floorguard, role: gateway}}
      containers:
        - name: gateway
          image: floorguard
          args:
            - gateway
            - --name=$(POD_NAME)
            - --credentials=/credentials
            - --guards=guard-0.guard:7000,guard-1.guard:7000,guard-2.guard:7000
            - --listen=:8443
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            - --drain-delay=10s
            - --drain-timeout=10m
            - --ops-listen=:9101
          ports: [{name: https, containerPort: 8443}, {name: ops, containerPort: 9101}]
          resources: {requests: {cpu: "1", memory: 2Gi}}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          # The AWS_* variables for the setting result_store.
          envFrom: [{secretRef: {name: result-store, optional: true}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          livenessProbe: {httpGet: {path: /healthz, port: ops}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: ops}, periodSeconds: 1, failureThreshold: 2}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: gateway-credentials}}
        - {name: tls, secret: {secretName: gateway-tls}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: floorguard, role: gateway}}
