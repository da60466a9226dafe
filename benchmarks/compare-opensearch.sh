#!/usr/bin/env bash
# Measures autocomplete and typos under live counter updates, alternately on feeddb with three copies and on one OpenSearch node.
# Installs OpenSearch from conda-forge into WORK_DIRECTORY/opensearch. OpenSearch does not run as root, so root runs it as nobody.
set -euo pipefail
if (($# != 1)); then
  echo "usage: [ITEM_COUNT=N] [DURATION=15s] [WARMUP=2m] [REPEATS=3] [FEEDDB_RATE=N] [OPENSEARCH_RATE=N] [BASE_PORT=N] $0 WORK_DIRECTORY" >&2
  exit 2
fi
mkdir -p "$1"
work_directory=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
: "${ITEM_COUNT:=1000000}" "${DURATION:=15s}" "${WARMUP:=2m}" "${REPEATS:=3}" "${FEEDDB_RATE:=1500}" "${OPENSEARCH_RATE:=150}" "${BASE_PORT:=17100}"

prefix="$work_directory/opensearch"
[[ -x "$prefix/bin/opensearch" ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge opensearch
go build -o "$work_directory/feeddb" ./cmd/feeddb
go build -o "$work_directory/driver" ./benchmarks/opensearch

data_directory=$(mktemp -d "$work_directory/data.XXXX")
server_pids=()
trap 'kill "${server_pids[@]}"; wait; rm -rf "$data_directory"' EXIT
"$work_directory/feeddb" local start --dir "$data_directory/feeddb" --nodes-per-region 1 --routers-per-region 1 --base-port "$BASE_PORT" >"$work_directory/feeddb.log" 2>&1 &
server_pids+=($!)

mkdir -p "$data_directory"/opensearch/{logs,plugins}
cp -R "$prefix"/libexec/opensearch/{agent,bin,config,lib,modules} "$data_directory/opensearch"
launcher=(env)
if ((EUID == 0)); then
  chmod a+rx "$data_directory"
  chown -R nobody "$data_directory/opensearch"
  launcher=(setpriv --reuid nobody --regid nogroup --clear-groups)
fi
OPENSEARCH_JAVA_HOME="$prefix/lib/jvm" OPENSEARCH_JAVA_OPTS="-Xms3g -Xmx3g" "${launcher[@]}" "$data_directory/opensearch/bin/opensearch" \
  -E discovery.type=single-node -E http.port=$((BASE_PORT + 100)) -E transport.port=$((BASE_PORT + 101)) \
  -E cluster.routing.allocation.disk.threshold_enabled=false >"$work_directory/opensearch.log" 2>&1 &
server_pids+=($!)

feeddb_url="http://127.0.0.1:$BASE_PORT" opensearch_url="http://127.0.0.1:$((BASE_PORT + 100))"
for url in "$feeddb_url/readyz" "$opensearch_url/_cluster/health?wait_for_status=green"; do
  curl --silent --fail --output /dev/null --retry 90 --retry-delay 1 --retry-all-errors "$url"
done
feeddb=("$work_directory/driver" --items "$ITEM_COUNT" --url "$feeddb_url" --rate "$FEEDDB_RATE" --pids "$(pgrep --parent "${server_pids[0]}" | paste -sd, -)")
opensearch=("$work_directory/driver" --items "$ITEM_COUNT" --url "$opensearch_url" --rate "$OPENSEARCH_RATE" --pids "${server_pids[1]}")
"${feeddb[@]}" --load
"${opensearch[@]}" --load --system opensearch-sorted
curl --silent --fail --output /dev/null --request POST "$opensearch_url/videos/_forcemerge?max_num_segments=1"

# The JVM needs minutes to compile its code, and takes up to five times as much CPU meanwhile.
for queries in autocomplete typos; do
  for system in opensearch-sorted opensearch-scored; do
    "${opensearch[@]}" --duration "$WARMUP" --queries "$queries" --system "$system" >/dev/null
  done
done
"${feeddb[@]}" --duration "$DURATION" >/dev/null

for ((round = 1; round <= REPEATS; round++)); do
  for queries in autocomplete typos; do
    "${feeddb[@]}" --duration "$DURATION" --queries "$queries"
    for system in opensearch-sorted opensearch-scored; do
      "${opensearch[@]}" --duration "$DURATION" --queries "$queries" --system "$system"
    done
  done
done
