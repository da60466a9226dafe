#!/usr/bin/env bash
# Restarts the pods of a region one at a time, each once the cluster says that it is safe to stop.
# It needs kubectl 1.31 or later, and feeddb with FEEDDB_URL, FEEDDB_CA_FILE and FEEDDB_TOKEN.
set -euo pipefail
if [ $# -lt 1 ]; then
  echo "usage: $0 REGION [KUBECTL_FLAG...]" >&2
  exit 2
fi
region=$1
kubectl=(kubectl "${@:2}")
timeout=${RESTART_TIMEOUT:-30m}

node_ids=$("${kubectl[@]}" get statefulsets --selector "feeddb/region=$region" --output 'jsonpath={.items[*].metadata.name}')
if [ -z "$node_ids" ]; then
  echo "no StatefulSet has the label feeddb/region=$region; check the region, the context and the namespace" >&2
  exit 1
fi
for node_id in $node_ids; do
  feeddb node safe-to-stop "$node_id" --wait "$timeout"
  "${kubectl[@]}" delete "pod/$node_id-0" --timeout "$timeout"
  "${kubectl[@]}" wait "pod/$node_id-0" --for create --timeout "$timeout"
  "${kubectl[@]}" wait "pod/$node_id-0" --for condition=Ready --timeout "$timeout"
done
