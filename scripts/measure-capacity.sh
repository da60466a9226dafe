#!/bin/bash
# Runs 'feeddb bench' on a local cluster in which each core stands for a machine with one router and one
# storage or reader node. The nodes are pinned once the data is loaded, and the load generator gets
# the remaining cores. Linux only; needs jq.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 FEEDDB_BINARY NODES_PER_REGION READERS_PER_NODE [BENCH_FLAG...]" >&2
  exit 2
fi
feeddb=$1 nodes_per_region=$2 readers_per_node=$3
shift 3
machines_per_region=$((nodes_per_region * (1 + readers_per_node)))
machine_count=$((3 * machines_per_region))
if ((machine_count >= $(nproc))); then
  echo "$machine_count machines and the load generator need more than the $(nproc) cores of this machine" >&2
  exit 2
fi
first_core=$(awk '/Cpus_allowed_list/ {print $2 + 0}' /proc/self/status)

directory=$(mktemp -d)
GOMAXPROCS=2 "$feeddb" local start --dir "$directory" --base-port $((8000 + 200 * first_core)) --routers-per-region "$machines_per_region" \
  --nodes-per-region "$nodes_per_region" --readers-per-node "$readers_per_node" >&2 &
launcher_pid=$!
trap 'kill $launcher_pid; wait; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster.json ]]; do
  kill -0 $launcher_pid
  sleep 0.2
done

pin_nodes() {
  local comparison core pid
  for comparison in '==' '!='; do
    core=$first_core
    for pid in $(jq ".nodes[] | select(.roles[0] $comparison \"router\") | .pid" "$directory/cluster.json"); do
      taskset -apc $((core++)) "$pid" >/dev/null
    done
  done
}

urls=$(jq -r '[.nodes[] | select(.roles[0] == "router") | .url] | join(",")' "$directory/cluster.json")
taskset -c "$((first_core + machine_count))-$((first_core + $(nproc) - 1))" "$feeddb" bench --url "$urls" "$@" 2>&1 | while IFS= read -r line; do
  echo "$line"
  if [[ $line == *'] running '* ]]; then
    pin_nodes
  fi
done
