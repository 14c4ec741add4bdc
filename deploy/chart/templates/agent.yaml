{{- if .Values.agent.enabled }}
{{- $labels := include "shoal.labels" (list . "agent") }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{ $labels }}
spec:
  updateStrategy: { rollingUpdate: { maxUnavailable: 10% } }
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      # It refuses connections in the node's network, and finds the pods' networks by their processes.
      hostNetwork: true
      hostPID: true
      dnsPolicy: ClusterFirstWithHostNet
      enableServiceLinks: false
      automountServiceAccountToken: false
      imagePullSecrets: {{ include "shoal.pullSecrets" . }}
      priorityClassName: {{ quote .Values.agent.priorityClassName }}
      nodeSelector: {{ merge (dict "kubernetes.io/os" "linux") .Values.agent.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      containers:
        - name: agent
          image: {{ include "shoal.image" . | quote }}
          args: [agent]
          env:
            - { name: SHOAL_WATCH, value: {{ include "shoal.seeds" (list . 9094) | quote }} }
            - { name: SHOAL_TLS_CA, value: /etc/shoal/authority/ca.crt }
            - { name: SHOAL_LOG_FORMAT, value: json }
          resources:
            requests: { cpu: 20m, memory: 32Mi }
          securityContext:
            # A container's other users get no capabilities.
            runAsUser: 0
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL], add: [NET_ADMIN, SYS_ADMIN, SYS_PTRACE, SYS_NICE] }
            # The runtimes' profile forbids looking at processes that have another.
            appArmorProfile: { type: Unconfined }
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - { name: authority, mountPath: /etc/shoal/authority, readOnly: true }
      volumes:
        - {{ include "shoal.authorityVolume" . }}
{{- end }}
