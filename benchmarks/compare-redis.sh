#!/usr/bin/env bash
# Measures feeddb and four Redis configurations on the same feeds, writes and data, and writes
# each report to OUTPUT_DIRECTORY. Installs Redis from conda-forge or Debian if it is not on PATH.
# The defaults suit a 32-core machine. Rates are queries per second; Redis's are for each copy.
set -euo pipefail
if (($# != 1)); then
  echo "usage: [ITEM_COUNT=N] [DURATION=20s] [FEEDDB_RATES=A,B] [REDIS_RATES=A,B] $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
: "${ITEM_COUNT:=1000000}" "${DURATION:=20s}"
: "${FEEDDB_RATES:=2500,10000,20000,30000,40000,50000,60000}" "${REDIS_RATES:=100,140,180,220,270,320,380}"

export PATH="$PATH:$output_directory/redis/bin"
if ! command -v redis-server >/dev/null; then
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$output_directory/redis" --channel conda-forge redis-server
  else
    apt-get update && apt-get install --yes redis-server
  fi
fi
[[ -x "$output_directory/feeddb" ]] || go build -o "$output_directory/feeddb" ./cmd/feeddb
[[ -x "$output_directory/redis-driver" ]] || go build -o "$output_directory/redis-driver" ./benchmarks/redis
common_flags=(--items "$ITEM_COUNT" --duration "$DURATION" --warmup 3s --seed "$RANDOM$RANDOM")

# A Redis server uses one core, so the four configurations run at the same time.
for copy_count in 3 1; do
  rates=$(for rate in ${REDIS_RATES//,/ }; do echo $((rate * copy_count)); done | paste -sd, -)
  for merge in lua pipelined; do
    report="$output_directory/redis-$copy_count-$merge"
    "$output_directory/redis-driver" "${common_flags[@]}" --rate "$rates" --copies "$copy_count" --merge "$merge" \
      >"$report.json" 2>"$report.txt" &
  done
done
wait
"$output_directory/feeddb" bench "${common_flags[@]}" --feeds-only --nodes-per-region 3 --tls=false --rate "$FEEDDB_RATES" --gates correctness \
  --json "$output_directory/feeddb.json" >"$output_directory/feeddb.txt" 2>&1 || echo "feeddb bench failed: see feeddb.txt" >&2

echo "offered/s, good/s, good/s per core, p50 ms, p99 ms"
for report in "$output_directory"/*.json; do
  jq -r --arg name "$(basename "$report" .json)" '"\($name), correct: \(.correct)", (.trials[].phases[] |
    [.offered_query_rate, (.good_answer_rate, .good_answers_per_second_per_server_core | round),
     (.query_latency | .p50_ms, .p99_ms | . * 10 | round / 10)] | @csv)' "$report"
done
