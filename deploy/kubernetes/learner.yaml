apiVersion: v1
kind: Service
metadata: {name: learner}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: floorguard, role: learner}
  ports: [{name: node, port: 7300}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: learner}
spec:
  replicas: 1
  serviceName: learner
  selector: {matchLabels: {app: floorguard, role: learner}}
  template:
    metadata:
      labels: {app: floorguard, role: learner}
    spec:
      # Service variables such as FLOORGUARD_PORT would be read as flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: learner
          image: floorguard
          args:
            - learner
            - --name=$(POD_NAME)
            - --credentials=/credentials
            - --listen=:7300
            - --data-dir=/data
            - --ops-listen=:9100
          ports: [{name: ops, containerPort: 9100}]
          resources: {requests: {cpu: "1", memory: 512Mi}}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          livenessProbe: {httpGet: {path: /healthz, port: ops}, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: ops}, periodSeconds: 1, failureThreshold: 2}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: credentials, secret: {secretName: learner-credentials}}
        - {name: data, emptyDir: {}}
