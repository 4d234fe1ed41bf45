#!/usr/bin/env bash
# Follows docs/guides/operations.md on hosts in network namespaces while matches are played and checked.
# The commands come from that page, so it cannot differ from what works.
# Needs root, iproute2, curl, jq, openssl, prometheus and promtool.
#
# Usage: drill.sh LEASEHOLD_BINARY [MATCH_COUNT] [DURATION_S]
set -euo pipefail

# shellcheck source=tests/operations/guide.sh
source "$(dirname "$0")/guide.sh"
enter_namespaces "$(realpath "$1")" "${2:-5000}" "${3:-150}"
binary=$1 match_count=$2 duration_s=$3

# Prometheus reaches every node, and finds every metric that an alert rule names.
check_monitoring() {
    # No database listens there, so the sink keeps retrying.
    leasehold sink postgres --url postgres://127.0.0.1/none --http-listen 127.0.0.1:7700 2>sink.log &
    local sink_pid=$! metric
    echo '[{ targets: ["127.0.0.1:7700"], labels: { __scheme__: http } }]' >deployment/monitoring/sinks.yml
    promtool check config deployment/monitoring/prometheus.yml
    start_prometheus
    wait_until 60 query_prometheus 'count(up{job="leasehold"} == 1) == 13'
    while read -r metric; do
        query_prometheus "$metric" || { echo "no node exports $metric" >&2 && return 1; }
    done < <(grep -o 'leasehold_[a-z_]*' deployment/monitoring/alerts.yml)
    stop_prometheus
    kill "$sink_pid"
}

# Issues certificates/HOST.pem and .key, with serial number $1, as a public authority would.
issue_public_certificates() {
    local host
    mkdir -p certificates
    cat deployment/nodes/*/host | while read -r host; do
        create_certificate "$host" "$1" "certificates/$host"
    done
}

# Waits until each kind of client port serves the public certificate with serial number $1.
check_public_certificates() {
    local address deadline_s=$((SECONDS + 30))
    for address in ledger-1.example.net:{7000,7100} game-a.example.net:{7300,7301,7600} \
        relay-1.example.net:7050; do
        until openssl s_client -connect "$address" -CAfile issuer.pem -verify_return_error </dev/null |
            openssl x509 -noout -serial | grep -qx "serial=0$1"; do
            ((SECONDS < deadline_s))
            sleep 0.2
        done 2>>openssl.log
    done
}

cp "$binary" bin/leasehold
for host in ledger-{1..6} game-{a,b,c} replica-1 archive-{1,2} relay-1; do
    start_host "$host.example.net"
done

extract_code toml "Set up" >hosts.toml
follow_section "Set up"
check_monitoring
cp -a deployment/profiles first-profiles
# The load cannot restart to read another ca.pem, so it starts after the first of the three steps.
follow_section "Replace the certificate authority"
follow_section "Restart every node"
cp -a deployment/profiles second-profiles

start_load "$drill_directory/scenario.toml" "$match_count" "$duration_s"
follow_section "Prepare a host for maintenance"
for _ in 2 3; do
    follow_section "Replace the certificate authority"
    follow_section "Restart every node"
done
expect_failure UnknownIssuer leasehold backup refused --profile first-profiles/admin/profile.toml
leasehold transfer-leadership --to ledger-3
destroy_host ledger-3.example.net
start_host ledger-3.example.net
follow_section "Replace a ledger machine"
follow_section "Add an executor host"
follow_section "Give and withdraw permissions"
follow_section "Rotate a signing key"
expect_failure unauthorized leasehold backup refused --profile second-profiles/admin/profile.toml
follow_section "Add a read replica"
follow_section "Back up" | tee backup.log
follow_section "Remove a read replica"
check_load
# The archives have kept the first write through the restarts.
[[ $(leasehold history --integer wallet/ann --json | jq -r '.changes[].integer') == 100 ]]

destroy_host ledger-4.example.net
follow_section "Replace a ledger machine under another name"
cp -a deployment/profiles old-chain-profiles
leasehold put --integer wallet/ann 0 --profile deployment/profiles/game/profile.toml
leasehold principal withdraw game write:match/
# The ledger is down, one host is gone, and the executors hold delegations that they cannot return.
leasehold delegate wallet/bob --executor executor-a-1 --profile deployment/profiles/game/profile.toml
leasehold delegate wallet/eve --executor executor-b-1 --profile deployment/profiles/game/profile.toml
deployment/manage kill ledger-1 ledger-2
destroy_host ledger-5.example.net
deployment/manage kill ledger-5 2>&1 | grep 'cannot kill ledger-5'
start_host ledger-5.example.net
follow_section "Restore"
state_hash=$(sed -n 's/.*state hash \([0-9a-f]*\).*/\1/p' backup.log)
for number in 1 2 3 5 6; do
    grep -q "\"state_hash\":\"${state_hash:?}\"" "hosts/ledger-$number.example.net"/state/*.log
done
[[ $(leasehold get --integer wallet/ann --json | jq -r '.records[0].integer') == 100 ]]
expect_failure unauthorized leasehold put match/1 1 --profile deployment/profiles/game/profile.toml
expect_failure chain leasehold backup refused --profile old-chain-profiles/admin/profile.toml
leasehold put wallet/ann 1 --profile deployment/profiles/game/profile.toml
[[ $(leasehold history wallet/ann --json | jq -r '.changes[].value | @base64d') == 1 ]]

issue_public_certificates 1
follow_section "Serve your own certificates"
check_public_certificates 1
issue_public_certificates 2
follow_section "Renew your own certificates"
check_public_certificates 2
leasehold put wallet/ann 2 --profile deployment/profiles/game/profile.toml
echo "== [$SECONDS s] The drill passed: all five voters restored state hash $state_hash"
