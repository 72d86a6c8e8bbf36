# Needs KEDA, and a Prometheus that scrapes the guards. Use one StatefulSet and one ScaledObject for each model.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {name: worker}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: worker}
  # "floorguard apply" refuses floors above the live capacity, so raise this before a large new contract.
  minReplicaCount: 4
  # Any tenant's refused requests raise the metric, so this limits the cost of a flood.
  maxReplicaCount: 64
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: {stabilizationWindowSeconds: 600, policies: [{type: Percent, value: 10, periodSeconds: 60}]}
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: http://prometheus:9090
        query: max(floorguard_desired_workers{model="sim"})
        threshold: "1"
        # Guards without a majority omit the metric. That must be an error, which keeps the count, and not 0.
        ignoreNullValues: "false"
