#!/usr/bin/env bash
# Runs `go test` with the given arguments, by default on every package.
#
# Many tests start clusters and check deadlines, so two packages must not compete for a core. The cores are therefore
# divided into lanes of four, and each test binary waits for a lane of its own. Runs that share LANE_DIRECTORY share the lanes.
set -euo pipefail
readonly cores_per_lane=4

list_cores() {
  local range
  for range in $(taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/ /g'); do
    seq "${range%-*}" "${range#*-}"
  done
}

run_in_lane() {
  local lane lanes
  mapfile -t lanes < <(list_cores | xargs -n "$cores_per_lane" | awk -v count="$cores_per_lane" 'NF == count' | tr ' ' ,)
  while true; do
    for lane in "${lanes[@]}"; do
      exec 9>"$LANE_DIRECTORY/$lane"
      if flock --nonblock 9; then
        taskset --cpu-list "$lane" "$@" 9>&-
        return
      fi
    done
    sleep 0.2
  done
}

if [ "${1:-}" = --in-lane ]; then
  run_in_lane "${@:2}"
  exit
fi

cd "$(dirname "$0")/.."
if [ $# -eq 0 ]; then
  # The slowest packages start first.
  set -- ./internal/{lab/simulation/...,cluster/membership,server,engine/{store,index},lab/{upgrade,verify,conformance}} ./clients/... ./...
fi
lane_count=0
if command -v taskset >/dev/null && command -v flock >/dev/null; then
  lane_count=$(($(list_cores | wc -l) / cores_per_lane))
fi
if [ "$lane_count" -lt 2 ]; then
  exec go test -p 1 -timeout 60m "$@"
fi
if [ -z "${LANE_DIRECTORY:-}" ]; then
  LANE_DIRECTORY=$(mktemp -d)
  export LANE_DIRECTORY
  trap 'rm -r "$LANE_DIRECTORY"' EXIT
fi
go test -p "$lane_count" -timeout 60m -exec "bash '$PWD/scripts/test.sh' --in-lane" "$@"
