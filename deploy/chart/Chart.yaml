apiVersion: v2
name: shoal
description: A replicated, partitioned message log that speaks the Kafka protocol
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">= 1.30.0-0"
