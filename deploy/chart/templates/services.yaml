{{- $labels := include "shoal.labels" (list . "broker") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Brokers must find each other in order to become ready, and one that is catching up may lead partitions.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - { name: kafka, port: 9092 }
    - { name: http, port: 9094 }
{{- range $id := until (int .Values.brokers) }}
{{- $pod := printf "%s-%d" $.Release.Name $id }}
---
# What clients are told. Its address outlasts the pod's, which the cluster's DNS would go on giving out after a restart.
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}
  labels: {{ $labels }}
spec:
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: {{ $pod }} }
  ports:
    - { name: kafka, port: 9092 }
    - { name: http, port: 9094 }
    {{- if $.Values.secondListener }}
    - { name: second, port: 9096 }
    {{- end }}
{{- if $.Values.outside.domain }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}-outside
  labels: {{ $labels }}
  annotations: {{ merge (dict "external-dns.alpha.kubernetes.io/hostname" (print $pod "." $.Values.outside.domain)) $.Values.outside.annotations | toJson }}
spec:
  type: {{ $.Values.outside.type }}
  {{- if eq $.Values.outside.type "LoadBalancer" }}
  # Keeps the clients' addresses, and keeps their traffic from depending on another node.
  externalTrafficPolicy: Local
  loadBalancerSourceRanges: {{ toJson $.Values.outside.sourceRanges }}
  {{- end }}
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: {{ $pod }} }
  ports:
    - { name: outside, port: 9095 }
{{- end }}
{{- end }}
