{{- $name := .Release.Name }}
{{- $labels := include "shoal.labels" (list . "broker") }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" $name) }}
{{- fail "the release's name becomes a host's: give it a letter, and then up to 39 letters, digits or dashes" }}
{{- end }}
{{- $present := lookup "apps/v1" "StatefulSet" .Release.Namespace $name | dig "spec" "replicas" 0 | int }}
{{- /* After `helm uninstall`, only the volumes tell how many brokers there were. */}}
{{- if not $present }}
{{- range $id := untilStep (int .Values.brokers) (add .Values.brokers (len .Values.drained) 1 | int) 1 }}
{{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (printf "data-%s-%d" $name $id) }}
{{- if not (has (toString $id) (toStrings $.Values.drained)) }}
{{- fail (printf "broker %d has a volume, and would not start: raise `brokers`, or list the id in `drained` if it was" $id) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- range $id := untilStep (int .Values.brokers) $present 1 }}
{{- if not (has (toString $id) (toStrings $.Values.drained)) }}
{{- fail (printf "this would stop broker %d: run `shoal drain %d` first, and then list the id in `drained`" $id $id) }}
{{- end }}
{{- end }}
{{- range .Values.drained }}
{{- if lt (int .) (int $.Values.brokers) }}
{{- fail (printf "broker %v is among the `drained`: lower `brokers`, or delete its old claim and take it off that list" .) }}
{{- end }}
{{- end }}
{{- $env := dict
  "SHOAL_CONFIG" "/etc/shoal/rack/rack.env"
  "SHOAL_LISTEN" "0.0.0.0:9092"
  "SHOAL_ADVERTISE" (printf "$(POD).%s.svc:9092" .Release.Namespace)
  "SHOAL_PEER_LISTEN" "$(POD_IP):9093"
  "SHOAL_JOIN" (include "shoal.seeds" (list . 9093))
  "SHOAL_HTTP" "0.0.0.0:9094"
  "SHOAL_LOG_FORMAT" "json"
  "SHOAL_SASL" "true"
  "SHOAL_TLS_CERT" "/etc/shoal/tls/tls.crt"
  "SHOAL_TLS_KEY" "/etc/shoal/tls/tls.key"
  "SSL_CERT_DIR" "/etc/ssl/certs:/etc/shoal/authority"
}}
{{- $listeners := list }}
{{- with .Values.outside.domain }}
{{- $listeners = append $listeners (printf "outside=SASL_SSL://0.0.0.0:9095@$(POD).%s:9095" .) }}
{{- end }}
{{- if .Values.secondListener }}
{{- $listeners = append $listeners (printf "second=SASL_SSL://0.0.0.0:9096@$(POD).%s.svc:9096" .Release.Namespace) }}
{{- end }}
{{- with $listeners }}{{ $_ := set $env "SHOAL_LISTENERS" (join "," .) }}{{ end }}
{{- /* For `kubectl exec POD -- shoal ...`. */}}
{{- $_ := set $env "SHOAL_BOOTSTRAP" $env.SHOAL_ADVERTISE }}
{{- $protocol := .Values.env.SHOAL_LISTEN_PROTOCOL | default "SASL_SSL" | upper }}
{{- if contains "SASL" $protocol }}{{ $_ := set $env "SHOAL_USER" "admin" }}{{ end }}
{{- if contains "SSL" $protocol }}{{ $_ := set $env "SHOAL_TLS_CA" "/etc/shoal/authority/ca.crt" }}{{ end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.brokers }}
  # No broker is ready without a majority of the voters.
  podManagementPolicy: Parallel
  # The guard replaces outdated pods. A RollingUpdate would ignore the budgets, and stop one broker while another is down.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ merge (fromJson $labels) .Values.podLabels | toJson }}
      annotations: {{ merge (dict "kubectl.kubernetes.io/default-container" "broker") .Values.podAnnotations | toJson }}
    spec:
      # Otherwise a service's name could turn into SHOAL_ variables.
      enableServiceLinks: false
      serviceAccountName: {{ $name }}
      automountServiceAccountToken: false
      imagePullSecrets: {{ include "shoal.pullSecrets" . }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: {{ quote .Values.rackLabel }}
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ $labels }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      initContainers:
        - name: rack
          image: {{ include "shoal.image" . | quote }}
          args: [kubernetes, rack, "--node=$(NODE)", "--label={{ .Values.rackLabel }}", --to=/etc/shoal/rack/rack.env]
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          resources: {{ toJson .Values.resources }}
          securityContext: {{ include "shoal.confined" . }}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - { name: rack, mountPath: /etc/shoal/rack }
            - { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true }
      containers:
        - name: broker
          image: {{ include "shoal.image" . | quote }}
          args: [broker]
          envFrom:
            - secretRef: { name: {{ include "shoal.secret" . }} }
            # The guard writes it at the founding. It pins the cluster's id.
            - configMapRef: { name: {{ $name }}-cluster, optional: true }
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: SHOAL_ID, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: SHOAL_PASSWORD, valueFrom: { secretKeyRef: { name: {{ include "shoal.secret" . }}, key: SHOAL_ADMIN_PASSWORD } } }
            {{- range $key, $value := mergeOverwrite $env .Values.env }}
            - { name: {{ quote $key }}, value: {{ quote $value }} }
            {{- end }}
          ports:
            - { name: kafka, containerPort: 9092 }
            - { name: peer, containerPort: 9093 }
            - { name: gossip, containerPort: 9093, protocol: UDP }
            - { name: http, containerPort: 9094 }
          startupProbe: { httpGet: { scheme: HTTPS, path: /livez, port: http }, periodSeconds: 2, timeoutSeconds: 4, failureThreshold: 300 }
          livenessProbe: { httpGet: { scheme: HTTPS, path: /livez, port: http }, periodSeconds: 10, timeoutSeconds: 4, failureThreshold: 6 }
          readinessProbe: { httpGet: { scheme: HTTPS, path: /readyz, port: http }, periodSeconds: 2, timeoutSeconds: 4 }
          resources: {{ toJson .Values.resources }}
          securityContext: {{ include "shoal.confined" . }}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - { name: data, mountPath: /var/lib/shoal }
            - { name: rack, mountPath: /etc/shoal/rack, readOnly: true }
            - { name: tls, mountPath: /etc/shoal/tls, readOnly: true }
            - { name: authority, mountPath: /etc/shoal/authority, readOnly: true }
      volumes:
        - { name: rack, emptyDir: {} }
        - { name: tls, secret: { secretName: {{ include "shoal.tlsSecret" . }}, defaultMode: 288 } }
        - {{ include "shoal.authorityVolume" . }}
        # Only the first container gets the account's token.
        - name: account
          projected:
            sources:
              - serviceAccountToken: { path: token }
              - configMap: { name: kube-root-ca.crt }
              - downwardAPI: { items: [{ path: namespace, fieldRef: { fieldPath: metadata.namespace } }] }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.storage.size }} }
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: shoal:{{ .Release.Namespace }}:{{ $name }}
  labels: {{ $labels }}
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [get] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: shoal:{{ .Release.Namespace }}:{{ $name }}
  labels: {{ $labels }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: "shoal:{{ .Release.Namespace }}:{{ $name }}" }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }} }
