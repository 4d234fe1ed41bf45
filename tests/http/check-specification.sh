#!/usr/bin/env bash
# Tests a voter and an archive of a temporary cluster against their own /openapi.json, with schemathesis.
# Usage: check-specification.sh BINARY [SCHEMATHESIS_OPTION]...
set -euo pipefail
binary=$(realpath "$1")
config=$(realpath "$(dirname "$0")/schemathesis.toml")
shift

directory=$(mktemp -d)
cd "$directory"
"$binary" dev --dir cluster --archives 1 >dev.log 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait; rm -rf "$directory"' EXIT
until grep -q '^ready' dev.log; do
  kill -0 "$dev_pid"
  sleep 0.2
done

# Every kind of object exists, so that responses have more than empty lists to validate.
export LEASEHOLD_PROFILE=cluster/client.toml
while read -r -a command; do
  "$binary" "${command[@]}" >/dev/null
done <<'COMMANDS'
put a 1 b 2
delegate a
undelegate 1 --result won
delegate a b
revoke 2
put b 3
delegate a c
revoke 3
resume 3
apply 4 --put c=1 --wait committed
COMMANDS

url=$(jq -r '.[0].http' cluster/nodes.json)
schemathesis --config-file "$config" run "$url/openapi.json" "$@"
url=$(jq -r '.[] | select(.role == "archive") | .http' cluster/nodes.json)
schemathesis --config-file "$config" run "$url/openapi.json" --include-tag history "$@"
