{{- if and .Values.monitoring.enabled (.Capabilities.APIVersions.Has "monitoring.coreos.com/v1") }}
{{- $selected := include "shoal.labels" (list . "broker") }}
{{- $labels := merge (fromJson $selected) .Values.monitoring.labels | toJson }}
{{- $tls := dict "serverName" (include "shoal.domain" .) "ca" (dict "secret" (dict "name" (include "shoal.tlsSecret" .) "key" "ca.crt")) }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  {{- .Files.Get "alerts.yaml" | nindent 2 }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{ $selected }}
  podMetricsEndpoints:
    # A pod's address changes with each restart, and its name does not.
    - port: http
      scheme: https
      tlsConfig: {{ toJson $tls }}
      relabelings: [{ sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance }]
    {{- with .Values.monitoring.userSecret }}
    - port: http
      path: /metrics/named
      scheme: https
      tlsConfig: {{ toJson $tls }}
      basicAuth:
        username: { name: {{ quote . }}, key: username }
        password: { name: {{ quote . }}, key: password }
      relabelings:
        - { sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance }
        - { targetLabel: page, replacement: named }
    {{- end }}
{{- end }}
