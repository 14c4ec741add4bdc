{{- /* The guard labels each pod by its broker's /can-stop. A broker in maintenance has the controller's leave, and no budget. */}}
{{- $labels := include "shoal.labels" (list . "broker") }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-can-stop
  labels: {{ $labels }}
spec:
  # It counts against all the StatefulSet's replicas, so a ready pod may go only while every pod is ready and has this label.
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ $labels }}
    matchExpressions: [{ key: shoal/can-stop, operator: In, values: ["yes"] }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-needed
  labels: {{ $labels }}
spec:
  maxUnavailable: 0
  selector:
    matchLabels: {{ $labels }}
    matchExpressions: [{ key: shoal/can-stop, operator: NotIn, values: ["yes", maintenance] }]
