#!/usr/bin/env bash
# Deploys the first release, and follows the upgrade sections of docs/guides/operations.md to this one while
# delegations hold uncommitted transactions. Archives and a relay then join, and the cluster moves to the previous
# release and back, beside that release's TypeScript SDK and sink. Needs root, iproute2, curl, jq and PostgreSQL.
#
# Usage: upgrade.sh FIRST_BINARY PREVIOUS_RELEASE_DIRECTORY BINARY
set -euo pipefail

# shellcheck source=tests/operations/guide.sh
source "$(dirname "$0")/guide.sh"
enter_namespaces "$(realpath "$1")" "$(realpath "$2")" "$(realpath "$3")"
old_binary=$1 previous_directory=$2 previous_binary=$2/debug/leasehold new_binary=$3
as_game=(--profile deployment/profiles/game/profile.toml)

use_binary() { cp --remove-destination "$1" bin/leasehold; }

# shellcheck source=scripts/find-postgres
source "$drill_directory/../../scripts/find-postgres"
database_url=postgres://sink@127.0.0.1/postgres

start_sink() {
    # The server refuses to run as root. The mount ends with the script.
    mount -t tmpfs -o uid=65534,mode=700 database /mnt
    local as_nobody=(env --chdir /mnt LC_ALL=C setpriv --reuid 65534 --regid 65534 --clear-groups)
    "${as_nobody[@]}" initdb --username=sink --auth=trust --no-sync data >postgres.log
    "${as_nobody[@]}" postgres -D data -k /mnt -c dynamic_shared_memory_type=mmap &>>postgres.log &
    wait_until 30 psql "$database_url" -c ''
    "$previous_binary" sink postgres --url "$database_url" --prefix wallet/feed/ &>sink.log &
}

is_mirror_current() {
    diff <(leasehold list wallet/feed/ --limit 100000 --json | jq -r '.records[].key') \
        <(psql "$database_url" -Atc "SELECT convert_from(key, 'UTF8') FROM leasehold_records ORDER BY key")
}

use_binary "$old_binary"
for host in ledger-{1..5} game-a; do
    start_host "$host.example.net"
done
# The second executor shares a host with a voter, and the first release has no archives or relays.
extract_code toml "Set up" | sed -E 's/game-b/ledger-1/; /^\[\[(archive|relay)\]\]$/,+2d' >hosts.toml
leasehold init
mapfile -t nodes < <(ls deployment/nodes)
deployment/manage install "${nodes[@]}"
deployment/manage wait "${nodes[@]}"
export LEASEHOLD_PROFILE=$PWD/deployment/profiles/admin/profile.toml
cp -a deployment/profiles old-profiles
leasehold put wallet/ann saved "${as_game[@]}"
for number in {1..8}; do
    leasehold delegate "match/$number" --name "match/$number" --interval 60s "${as_game[@]}" >/dev/null
    leasehold apply "$number" --put "match/$number=applied" "${as_game[@]}"
done
leasehold backup before-upgrade.backup

use_binary "$new_binary"
expect_failure "protocol version" leasehold status
leasehold init
expect_failure "protocol version" deployment/manage restart ledger-1
start_s=$SECONDS
follow_section "Upgrade a stopped cluster"
outage_s=$((SECONDS - start_s))

expect_failure "protocol version" "$old_binary" get wallet/ann --timeout 3s "${as_game[@]}"
# The keys and the `ca.pem` that clients already have still work.
leasehold put wallet/ann changed --expect wallet/ann=saved --profile old-profiles/game/profile.toml
leasehold delegations --json "${as_game[@]}" | jq -r '.delegations[] | "\(.number) \(.name)"' >resumable
[[ $(wc -l <resumable) == 8 ]]
while read -r number name; do
    successor=$(leasehold resume "$number" --json "${as_game[@]}" | jq .number)
    leasehold undelegate "$successor" --expect "$name=applied" "${as_game[@]}" >/dev/null
done <resumable

# shellcheck disable=SC2029 # The arguments are meant to expand on this side of ssh.
read_file_as() {
    ssh root@ledger-1.example.net "setpriv --reuid $1 --regid $1 --clear-groups cat /etc/leasehold/$2"
}
read_file_as leasehold-ledger-1 ledger-1/tls.key >/dev/null
expect_failure "Permission denied" read_file_as leasehold-executor-b ledger-1/tls.key
expect_failure "Permission denied" read_file_as leasehold-ledger-1 executor-b/signing.key
echo "== [$SECONDS s] The upgrade took $outage_s s, and rolled nothing back"

for host in archive-{1,2} relay-1; do
    start_host "$host.example.net"
done
extract_code toml "Set up" | sed 's/game-b/ledger-1/' >hosts.toml
leasehold init
deployment/manage install archive-{1,2} relay-1
deployment/manage wait archive-{1,2} relay-1
deployment/manage restart "${nodes[@]}"
use_binary "$previous_binary"
follow_section "Upgrade"
start_clients profile.toml "$previous_directory/source/tests/operations"
start_sink

number=$(leasehold delegate match/9 --name match/9 --interval 60s --duration 1h --json "${as_game[@]}" | jq .number)
leasehold apply "$number" --put match/9=applied "${as_game[@]}"
use_binary "$new_binary"
expect_failure "lack version 7: ledger-1, " leasehold upgrade finalize
follow_section "Upgrade"
leasehold upgrade status --json | jq -e '.active_version == 6 and all(.nodes[]; .max_version == 7)'
follow_section "Finalize an upgrade"
leasehold upgrade status --json | jq -e '.active_version == 7'
leasehold upgrade status --json | jq -e '[.nodes[].name] | contains(["archive-1", "archive-2", "relay-1"])'
leasehold status --json | jq -e '.relays[0].spectator_count == 1'
check_clients
wait_until 30 is_mirror_current
use_binary "$previous_binary"
expect_failure "active version is 7" deployment/manage upgrade
number=$(leasehold delegations --json "${as_game[@]}" | jq '.delegations[] | select(.state == "active") | .number')
leasehold undelegate "$number" --expect match/9=applied "${as_game[@]}" >/dev/null
echo "== [$SECONDS s] The rolling upgrade rolled nothing back, and the installed clients work"
