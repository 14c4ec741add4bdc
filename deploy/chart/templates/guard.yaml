{{- $name := print .Release.Name "-guard" }}
{{- $labels := include "shoal.labels" (list . "guard") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      enableServiceLinks: false
      serviceAccountName: {{ $name }}
      imagePullSecrets: {{ include "shoal.pullSecrets" . }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      # It has no state, so it need not wait five minutes for a dead node.
      {{- $leaves := list }}
      {{- range list "not-ready" "unreachable" }}
      {{- $leaves = append $leaves (dict "key" (print "node.kubernetes.io/" .) "operator" "Exists" "effect" "NoExecute" "tolerationSeconds" 10) }}
      {{- end }}
      tolerations: {{ concat $leaves .Values.tolerations | toJson }}
      terminationGracePeriodSeconds: 1
      securityContext: { runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, seccompProfile: { type: RuntimeDefault } }
      containers:
        - name: guard
          image: {{ include "shoal.image" . | quote }}
          args: [kubernetes, guard, --stateful-set={{ .Release.Name }}]
          env:
            - { name: SHOAL_CLUSTER_SECRET, valueFrom: { secretKeyRef: { name: {{ include "shoal.secret" . }}, key: SHOAL_CLUSTER_SECRET } } }
            - { name: SHOAL_JOIN, value: {{ include "shoal.seeds" (list . 9093) | quote }} }
            - { name: SHOAL_TLS_CA, value: /etc/shoal/authority/ca.crt }
            - { name: SHOAL_LOG_FORMAT, value: json }
          resources:
            requests: { cpu: 20m, memory: 64Mi }
          securityContext: {{ include "shoal.confined" . }}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - { name: authority, mountPath: /etc/shoal/authority, readOnly: true }
      volumes:
        - {{ include "shoal.authorityVolume" . }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
{{- $pods := list }}
{{- range until (int .Values.brokers) }}{{ $pods = append $pods (printf "%s-%d" $.Release.Name .) }}{{ end }}
rules:
  - { apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ .Release.Name }}], verbs: [get] }
  - { apiGroups: [""], resources: [pods], verbs: [list] }
  - { apiGroups: [""], resources: [pods], resourceNames: {{ toJson $pods }}, verbs: [patch] }
  - { apiGroups: [""], resources: [pods/eviction], resourceNames: {{ toJson $pods }}, verbs: [create] }
  - { apiGroups: [""], resources: [configmaps], resourceNames: [{{ .Release.Name }}-cluster], verbs: [get] }
  - { apiGroups: [""], resources: [configmaps], verbs: [create] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }} }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }} }
