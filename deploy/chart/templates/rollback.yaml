{{- /* A rollback renders nothing, so the check of `drained` in brokers.yaml misses it. It runs the hooks of the revision that it goes back to. */}}
{{- $labels := include "shoal.labels" (list . "rollback") }}
apiVersion: batch/v1
kind: Job
metadata:
  # Helm's error has only this name. The Job's log says more.
  name: {{ .Release.Name }}-stops-no-broker
  labels: {{ $labels }}
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      serviceAccountName: {{ .Release.Name }}-guard
      imagePullSecrets: {{ include "shoal.pullSecrets" . }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext: { runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, seccompProfile: { type: RuntimeDefault } }
      containers:
        - name: check
          image: {{ include "shoal.image" . | quote }}
          args: [kubernetes, check-rollback, --stateful-set={{ .Release.Name }}, --brokers={{ .Values.brokers }}]
          resources:
            requests: { cpu: 20m, memory: 64Mi }
          securityContext: {{ include "shoal.confined" . }}
          terminationMessagePolicy: FallbackToLogsOnError
