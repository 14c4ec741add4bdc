# For Kubernetes 1.28 or later. Push the image of deploy/Dockerfile, name it below, and then:
#
#   kubectl create secret generic shoal --from-literal=SHOAL_CLUSTER_SECRET=$(openssl rand -hex 16)
#   kubectl apply -f deploy/kubernetes.yaml
#   kubectl exec shoal-0 -- shoal init    # by hand and only the first time, once that pod runs; none is ready before
#   kubectl exec shoal-0 -- shoal status
#
# Clients in the cluster connect to shoal:9092, and kubernetes-outside.yaml lets others in.
# Before scaling down, `shoal drain` the highest ids.
apiVersion: v1
kind: Service
metadata:
  name: shoal
spec:
  clusterIP: None
  # Brokers must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: { app: shoal }
  ports:
    - { name: kafka, port: 9092 }
    - { name: http, port: 9094 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shoal
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: shoal }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shoal
spec:
  serviceName: shoal
  replicas: 3
  # `shoal init` founds a cluster only when every address of SHOAL_JOIN answers. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: shoal }
  template:
    metadata:
      labels: { app: shoal }
    spec:
      # Otherwise a service's name could turn into SHOAL_ variables.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: shoal }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: shoal }
      containers:
        - name: broker
          image: registry.example.com/shoal:0.4.0
          envFrom:
            - secretRef: { name: shoal }
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: SHOAL_ID, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            # Each node is a rack. For more than three brokers to outlive a zone, run one StatefulSet in each, with the zone's name here
            # and a `spec.ordinals.start` of its own.
            - { name: SHOAL_RACK, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: SHOAL_LISTEN, value: "0.0.0.0:9092" }
            - { name: SHOAL_ADVERTISE, value: "$(POD).shoal.$(NAMESPACE).svc:9092" }
            - { name: SHOAL_PEER_LISTEN, value: "$(POD_IP):9093" }
            - { name: SHOAL_JOIN, value: "shoal-0.shoal:9093,shoal-1.shoal:9093,shoal-2.shoal:9093" }
            - { name: SHOAL_HTTP, value: "0.0.0.0:9094" }
            - { name: SHOAL_LOG_FORMAT, value: json }
          ports:
            - { name: kafka, containerPort: 9092 }
            - { name: peer, containerPort: 9093 }
            - { name: gossip, containerPort: 9093, protocol: UDP }
            - { name: http, containerPort: 9094 }
          # With SHOAL_TLS_CERT, add `scheme: HTTPS` to these three.
          startupProbe: { httpGet: { path: /livez, port: http }, periodSeconds: 5, timeoutSeconds: 4, failureThreshold: 120 }
          livenessProbe: { httpGet: { path: /livez, port: http }, periodSeconds: 10, timeoutSeconds: 4, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 5, timeoutSeconds: 4 }
          resources:
            requests: { cpu: "1", memory: 2Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/shoal }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
