apiVersion: v2
name: feeddb
description: One region of a feeddb cluster
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
