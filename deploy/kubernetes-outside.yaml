# Lets clients outside Kubernetes in, with TLS and a login, at port 9095 of each node that runs a broker.
# It needs a certificate for the nodes' addresses, and a first password:
#
#   kubectl create secret tls shoal-tls --cert broker.crt --key broker.key
#   kubectl create secret generic shoal-admin --from-literal=password=$(openssl rand -hex 16)
#   kubectl patch statefulset shoal --patch-file deploy/kubernetes-outside.yaml
#
# Clients inside go on as before. To bind them by ACLs, take User:ANONYMOUS from the super users.
spec:
  template:
    spec:
      volumes:
        - { name: tls, secret: { secretName: shoal-tls } }
      containers:
        - name: broker
          env:
            - { name: NODE_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
            - { name: SHOAL_LISTENERS, value: "outside=SASL_SSL://0.0.0.0:9095@$(NODE_IP):9095" }
            - { name: SHOAL_LISTEN_PROTOCOL, value: PLAINTEXT }
            - { name: SHOAL_SUPER_USERS, value: "User:admin;User:ANONYMOUS" }
            - { name: SHOAL_SASL, value: "true" }
            - { name: SHOAL_ADMIN_PASSWORD, valueFrom: { secretKeyRef: { name: shoal-admin, key: password } } }
            - { name: SHOAL_TLS_CERT, value: /etc/shoal/tls/tls.crt }
            - { name: SHOAL_TLS_KEY, value: /etc/shoal/tls/tls.key }
          ports:
            - { name: outside, containerPort: 9095, hostPort: 9095 }
          startupProbe: { httpGet: { scheme: HTTPS } }
          livenessProbe: { httpGet: { scheme: HTTPS } }
          readinessProbe: { httpGet: { scheme: HTTPS } }
          volumeMounts:
            - { name: tls, mountPath: /etc/shoal/tls, readOnly: true }
