image:
  # Required: where you have pushed the image of `cargo xtask package`.
  repository: ""
  # The default is the chart's version.
  tag: ""
  pullSecrets: []

# Keep it a multiple of the number of zones.
brokers: 3
# Before `brokers` is lowered, `shoal drain` the highest ids, and list them here.
drained: []

# The label of the nodes that names a rack. It needs three values or more. Without zones, use kubernetes.io/hostname.
rackLabel: topology.kubernetes.io/zone

storage:
  size: 100Gi
  # The default is the cluster's. It should have volumeBindingMode: WaitForFirstConsumer.
  className: ""

resources:
  requests: { cpu: "1", memory: 2Gi }
nodeSelector: {}
tolerations: []
priorityClassName: ""
podLabels: {}
podAnnotations: {}
# For the brokers' service account, such as a cloud's role for an object store.
serviceAccountAnnotations: {}

# More variables of `shoal broker`, or other values for the chart's own. Secrets belong in existingSecret.
env: {}

# A Secret with SHOAL_CLUSTER_SECRET, SHOAL_ADMIN_PASSWORD and any other variables. Otherwise the chart makes one.
existingSecret: ""
# A Secret with tls.crt, tls.key and ca.crt, for the names in docs/guides/kubernetes.md. Otherwise the chart makes one.
existingTlsSecret: ""

# Gains port 9096, with TLS and a login, for clients inside. It is off because 9092 is the same. Turn it on while
# env.SHOAL_LISTEN_PROTOCOL keeps 9092 open to older clients. See journal/helm-chart.md.
secondListener: false

outside:
  # Gains clients outside Kubernetes, with TLS and a login, at RELEASE-ID.DOMAIN:9095. It is off because it needs your
  # domain, and a load balancer for each broker. See journal/helm-chart.md.
  domain: ""
  # ClusterIP suits a gateway that passes TLS through by name.
  type: LoadBalancer
  annotations: {}
  sourceRanges: []

agent:
  # It frees the clients on every node from a dead broker. It needs the nodes' network and processes.
  enabled: true
  nodeSelector: {}
  tolerations: [{ operator: Exists }]
  priorityClassName: ""

# These take effect if the Prometheus operator is installed.
monitoring:
  enabled: true
  # Those by which your Prometheus selects rules and monitors.
  labels: {}
  # Gains /metrics/named, and with it the alerts about lag. It is unset because that page needs a user, whom only you can
  # make: name a Secret with its username and password. See journal/helm-chart.md.
  userSecret: ""
