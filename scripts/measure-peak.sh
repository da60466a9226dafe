#!/bin/bash
# Runs a short trial of 'feeddb bench' at the peak rate, and prints its summary and the top functions of CPU profiles.
# The whole report goes to standard error. Flags replace the defaults below, but --rate adds a rate.
#
#   PROFILE  roles whose top functions are printed, from "router storage generator" (default: none).
#            Profiling costs the nodes a few percent of CPU.
#   TOP      functions for each role (default: 12)
#   SORT     flat or cum (default: flat)
#   IGNORE   regular expression of the functions to leave out of the list
#   ROWS     regular expression of the report's rows to print besides the summary
#   RATE     queries per second; separate several with commas (default: 60000)
set -euo pipefail
if (($# < 1)); then
  echo "usage: $0 FEEDDB_BINARY [BENCH_FLAG...]" >&2
  exit 2
fi
feeddb=$1
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
read -ra roles <<<"${PROFILE:-}"

flags=(--items 2000000 --nodes-per-region 32 --rate "${RATE:-60000}" --warmup 4s --duration 15s --gates correctness)
if [[ ${PROFILE:-} =~ router|storage ]]; then
  flags+=(--profile-dir "$directory")
fi
if [[ ${PROFILE:-} =~ generator ]]; then
  flags+=(--generator-profile "$directory/generator.pprof")
fi
exit_code=0
"$feeddb" bench "${flags[@]}" "$@" 2>&1 | tee "$directory/report.txt" >&2 || exit_code=$?

print_top_functions() {
  go tool pprof -top "-${SORT:-flat}" -nodecount 400 -symbolize none "$@" 2>/dev/null |
    awk -v top="${TOP:-12}" -v ignore="${IGNORE:-^$}" '
      $2 ~ /^[0-9.]+%$/ && $6 !~ ignore && count++ < top { sub(/.*\//, "", $6); printf "%s %s %.44s\n", $2, $5, $6 }'
}

for role in "${roles[@]}"; do
  echo "$role: flat, cumulative"
  case $role in
    router) print_top_functions "$directory"/*/*router*.cpu.pprof ;;
    storage) print_top_functions "$directory"/*/*storage*.cpu.pprof ;;
    generator) print_top_functions -relative_percentages -focus 'runSchedules|startWorker|checkSamples|settleContinuously' -ignore Handshake "$directory/generator.pprof" ;;
  esac
done
grep -E "^summary|^feeddb:|FAIL (wrong_answers|acknowledged|digests|counters|brute_force)${ROWS:+|$ROWS}" "$directory/report.txt" | tr -s ' '
exit "$exit_code"
