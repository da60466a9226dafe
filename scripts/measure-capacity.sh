#!/bin/bash
# Runs 'feeddb bench' on a local cluster in which each storage or reader node is pinned to a core of
# its own, as if it were a machine. Routers and the load generator share the other cores. Linux only.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 FEEDDB_BINARY NODES_PER_REGION READERS_PER_NODE [BENCH_FLAG...]" >&2
  exit 2
fi
feeddb=$1 nodes_per_region=$2 readers_per_node=$3
shift 3
pinned_count=$((3 * nodes_per_region * (1 + readers_per_node)))
if ((pinned_count >= $(nproc))); then
  echo "$pinned_count pinned nodes need more than the $(nproc) cores of this machine" >&2
  exit 2
fi
shared_cores=$pinned_count-$(($(nproc) - 1))

directory=$(mktemp -d)
GOMAXPROCS=2 taskset -c "$shared_cores" "$feeddb" local start --dir "$directory" --routers-per-region 3 \
  --nodes-per-region "$nodes_per_region" --readers-per-node "$readers_per_node" >&2 &
launcher_pid=$!
trap 'kill $launcher_pid; wait; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster.json ]]; do
  kill -0 $launcher_pid
  sleep 0.2
done

core=0
for pid in $(jq '.nodes[] | select(.roles[0] != "router") | .pid' "$directory/cluster.json"); do
  taskset -apc $((core++)) "$pid" >/dev/null
done
urls=$(jq -r '[.nodes[] | select(.roles[0] == "router") | .url] | join(",")' "$directory/cluster.json")
taskset -c "$shared_cores" "$feeddb" bench --url "$urls" "$@"
