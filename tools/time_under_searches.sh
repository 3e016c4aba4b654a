#!/usr/bin/env bash
# Prints the track age of `reference` while each root answers LOOP_COUNT endless series of searches.
# Usage: time_under_searches.sh BINARY LOOP_COUNT [DURATION_S]. Compare it with a LOOP_COUNT of 0.
set -euo pipefail
binary=$1 directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
"$binary" up reference --duration-s "${3:-120}" --out "$directory/run" >"$directory/log" 2>&1 &
launcher=$!
until grep -q "first cycle" "$directory/log"; do kill -0 $launcher; sleep 1; done
sleep 8
urls=$(python3 -c 'import json, sys
print(*(it["api"] for it in json.load(sys.stdin)["nodes"] if it["role"] == "root"))' <"$directory/run/nodes.json")
centre=$("$binary" watch $urls --format json --count 1 | python3 -c 'import json, sys
print("{lat},{lon}".format(**json.load(sys.stdin)["tracks"][0]))')
touch "$directory/searches"
for url in $urls; do
    for _ in $(seq "$2"); do
        while kill -0 $launcher 2>/dev/null; do
            for radius_m in 2000 50000; do
                "$binary" find "$url" --circle "$centre,$radius_m" &>/dev/null && echo >>"$directory/searches" || sleep 0.2
            done
        done &
    done
done
wait
python3 -c 'import json, sys
print("p50 {p50} p99 {p99} ms".format(**json.load(sys.stdin)["track_age_ms"]))' <"$directory/run/report.json"
echo "$(wc -l <"$directory/searches") searches"
