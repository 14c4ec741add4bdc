apiVersion: v2
name: shoal
description: A replicated, partitioned message log that speaks the Kafka protocol
version: 0.6.0-dev
appVersion: 0.6.0-dev
kubeVersion: ">= 1.30.0-0"
