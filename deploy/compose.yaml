# Three brokers on one machine, with the dashboard at http://localhost:9094.
#
#   export SHOAL_CLUSTER_SECRET=$(openssl rand -hex 16)
#   docker compose -f deploy/compose.yaml up -d
#   docker compose -f deploy/compose.yaml exec broker1 shoal init    # only the first time
#   docker compose -f deploy/compose.yaml exec broker1 shoal status
#
# Clients on the same Compose network connect to broker1:9092,broker2:9092,broker3:9092, and those on this machine to localhost:19092.
name: shoal

x-broker: &broker
  build: { context: .., dockerfile: deploy/Dockerfile }
  restart: unless-stopped

x-settings: &settings
  SHOAL_CLUSTER_SECRET: ${SHOAL_CLUSTER_SECRET:?set it to a long random text}
  SHOAL_JOIN: broker1:9093,broker2:9093,broker3:9093
  SHOAL_BOOTSTRAP: broker1:9092,broker2:9092,broker3:9092
  SHOAL_HTTP: 0.0.0.0:9094

services:
  broker1:
    <<: *broker
    environment:
      <<: *settings
      SHOAL_ID: 1
      SHOAL_RACK: rack1
      SHOAL_LISTEN: broker1:9092
      SHOAL_LISTENERS: outside=PLAINTEXT://0.0.0.0:9095@localhost:19092
      SHOAL_PEER_LISTEN: broker1:9093
    volumes: ["broker1:/var/lib/shoal"]
    ports: ["127.0.0.1:19092:9095", "127.0.0.1:9094:9094"]
  broker2:
    <<: *broker
    environment:
      <<: *settings
      SHOAL_ID: 2
      SHOAL_RACK: rack2
      SHOAL_LISTEN: broker2:9092
      SHOAL_LISTENERS: outside=PLAINTEXT://0.0.0.0:9095@localhost:29092
      SHOAL_PEER_LISTEN: broker2:9093
    volumes: ["broker2:/var/lib/shoal"]
    ports: ["127.0.0.1:29092:9095"]
  broker3:
    <<: *broker
    environment:
      <<: *settings
      SHOAL_ID: 3
      SHOAL_RACK: rack3
      SHOAL_LISTEN: broker3:9092
      SHOAL_LISTENERS: outside=PLAINTEXT://0.0.0.0:9095@localhost:39092
      SHOAL_PEER_LISTEN: broker3:9093
    volumes: ["broker3:/var/lib/shoal"]
    ports: ["127.0.0.1:39092:9095"]

volumes:
  broker1:
  broker2:
  broker3:
