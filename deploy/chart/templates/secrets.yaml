{{- /*
What is made by chance is made once, looked up from then on, and outlives the release as the volumes do. A tool that renders
without a cluster draws anew each time. The Secrets are immutable so that it fails, and does not split the cluster.
*/}}
{{- if not .Values.existingSecret }}
{{- $name := include "shoal.secret" . }}
{{- $drawn := dict "SHOAL_CLUSTER_SECRET" (randAlphaNum 32 | b64enc) "SHOAL_ADMIN_PASSWORD" (randAlphaNum 32 | b64enc) }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  labels: {{ include "shoal.labels" (list . "broker") }}
  annotations: { helm.sh/resource-policy: keep }
immutable: true
data: {{ (lookup "v1" "Secret" .Release.Namespace $name).data | default $drawn | toJson }}
{{- end }}
{{- if not .Values.existingTlsSecret }}
{{- $name := print .Release.Name "-authority" }}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace $name).data }}
{{- $authority := "" }}
{{- if $kept }}
{{- $authority = buildCustomCert (get $kept "tls.crt") (get $kept "tls.key") }}
{{- else }}
{{- $authority = genCA $name 3650 }}
{{- end }}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ $name }}
  labels: {{ include "shoal.labels" (list . "broker") }}
  annotations: { helm.sh/resource-policy: keep }
immutable: true
data:
  tls.crt: {{ b64enc $authority.Cert }}
  tls.key: {{ b64enc $authority.Key }}
{{- /* Every upgrade renews the certificate, which the brokers read again without a restart. */}}
{{- $domain := include "shoal.domain" . }}
{{- $names := list (print "*." $domain) $domain (print $domain ".cluster.local") (trimSuffix ".svc" $domain) .Release.Name "localhost" }}
{{- range until (int .Values.brokers) }}{{ $names = append $names (printf "%s-%d.%s.svc" $.Release.Name . $.Release.Namespace) }}{{ end }}
{{- with .Values.outside.domain }}{{ $names = append $names (print "*." .) }}{{ end }}
{{- $certificate := genSignedCert .Release.Name nil $names 825 $authority }}
---
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ include "shoal.tlsSecret" . }}
  labels: {{ include "shoal.labels" (list . "broker") }}
data:
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
{{- end }}
