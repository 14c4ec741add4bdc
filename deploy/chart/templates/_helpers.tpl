{{/* Takes a list of the root and a component. Selectors use these, so they never change. */}}
{{- define "shoal.labels" -}}
{{ dict "app.kubernetes.io/name" "shoal" "app.kubernetes.io/instance" (first .).Release.Name "app.kubernetes.io/component" (last .) | toJson }}
{{- end }}

{{- define "shoal.image" -}}
{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "shoal.pullSecrets" -}}
[{{ range .Values.image.pullSecrets }}{ name: {{ quote . }} },{{ end }}]
{{- end }}

{{- define "shoal.secret" -}}
{{ .Values.existingSecret | default (print .Release.Name "-secrets") }}
{{- end }}

{{- define "shoal.tlsSecret" -}}
{{ .Values.existingTlsSecret | default (print .Release.Name "-certificate") }}
{{- end }}

{{- define "shoal.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Takes a list of the root and a port. Always the first three brokers, so that adding brokers restarts none. */}}
{{- define "shoal.seeds" -}}
{{ range $id := until 3 }}{{ if $id }},{{ end }}{{ (first $).Release.Name }}-{{ $id }}.{{ include "shoal.domain" (first $) }}:{{ last $ }}{{ end }}
{{- end }}

{{/* The authority without the brokers' key. */}}
{{- define "shoal.authorityVolume" -}}
{ name: authority, secret: { secretName: {{ include "shoal.tlsSecret" . }}, items: [{ key: ca.crt, path: ca.crt }] } }
{{- end }}

{{- define "shoal.confined" -}}
{ allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
{{- end }}
