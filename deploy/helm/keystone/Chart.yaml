apiVersion: v2
name: keystone
description: A sharded graph store that speaks Bolt and Cypher
version: 0.4.1
appVersion: 0.4.1
kubeVersion: ">=1.27.0-0"
