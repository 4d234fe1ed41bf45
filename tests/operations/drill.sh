#!/usr/bin/env bash
# Follows docs/operations.md on hosts in network namespaces while matches are played and checked.
# The commands come from that page, so it cannot differ from what works.
# Needs root, iproute2, curl, jq, prometheus and promtool.
#
# Usage: drill.sh LEASEHOLD_BINARY [MATCH_COUNT] [DURATION_S]
set -euo pipefail

if [[ $$ != 1 ]]; then
    # Every process, mount and link ends with these namespaces.
    scratch_directory=$(mktemp -d)
    unshare --mount --net --pid --fork --kill-child --mount-proc \
        "$(realpath "$0")" "$(realpath "$1")" "${2:-5000}" "${3:-150}" "$scratch_directory" ||
        { echo "the drill failed; its files are in $scratch_directory" >&2 && exit 1; }
    exec rm -r "$scratch_directory"
fi

binary=$1 match_count=$2 duration_s=$3
drill_directory=$(dirname "$0")
host_count=0
cd "$4"
# shellcheck source=tests/operations/hosts.sh
source "$drill_directory/hosts.sh"
trap 'echo "failed at line $LINENO: $BASH_COMMAND" >&2' ERR

# Prints the code blocks in language $1 under the guide's heading $2.
extract_code() {
    awk -v fence="\`\`\`$1" -v heading="## $2" '
        /^## / { in_section = $0 == heading }
        $0 == "```" { in_block = 0 }
        in_block { print; found = 1 }
        in_section && $0 == fence { in_block = 1 }
        END { exit !found }' "$drill_directory/../../docs/operations.md"
}

follow_section() {
    echo "== [$SECONDS s] $1"
    extract_code sh "$1" >section.sh
    # shellcheck source=/dev/null
    source section.sh
}

expect_failure() {
    local expected=$1 output
    shift
    if output=$("$@" 2>&1) || [[ $output != *"$expected"* ]]; then
        echo "expected \"$*\" to fail with \"$expected\", and it printed: $output" >&2
        return 1
    fi
}

query_prometheus() {
    curl --silent http://127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" |
        jq --exit-status '.data.result | length > 0' >/dev/null
}

# Prometheus reaches every node, and finds every metric that an alert rule names.
check_monitoring() {
    promtool check config deployment/monitoring/prometheus.yml
    prometheus --config.file=deployment/monitoring/prometheus.yml \
        --web.listen-address=127.0.0.1:9090 &>prometheus.log &
    local pid=$! deadline_s=$((SECONDS + 60)) metric
    until query_prometheus 'count(up == 1) == 9'; do
        ((SECONDS < deadline_s))
        sleep 0.5
    done
    while read -r metric; do
        query_prometheus "$metric" || { echo "no node exports $metric" >&2 && return 1; }
    done < <(grep -o 'leasehold_[a-z_]*' deployment/monitoring/alerts.yml)
    kill "$pid"
}

start_load() {
    sed "s/^count = .*/count = $match_count/; s/^duration_s = .*/duration_s = $duration_s/" \
        "$drill_directory/scenario.toml" >scenario.toml
    leasehold bench scenario.toml --profile deployment/profiles/game/profile.toml \
        --key-prefix match/ --report report.json &>bench.log &
    load_pid=$!
    until grep -q 'the warm-up has ended' bench.log; do
        kill -0 "$load_pid" || { cat bench.log && return 1; }
        sleep 0.2
    done
    load_end_s=$((SECONDS + duration_s))
}

check_load() {
    echo "== [$SECONDS s] The load ends at $load_end_s s"
    ((SECONDS < load_end_s))
    wait "$load_pid" || { tail -n 40 bench.log && return 1; }
    jq --compact-output .measured report.json
}

create_network
cp "$binary" bin/leasehold
PATH=$PWD/bin:$PATH
unset "${!LEASEHOLD_@}" {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
for host in ledger-{1..6} game-{a,b,c} replica-1; do
    start_host "$host.example.net"
done

extract_code toml "Set up" >hosts.toml
follow_section "Set up"
check_monitoring
cp -a deployment/profiles first-profiles
# The load cannot restart to read another ca.pem, so it starts after the first of the three steps.
follow_section "Replace the certificate authority"
follow_section "Restart or upgrade every node"
cp -a deployment/profiles second-profiles

start_load
follow_section "Prepare a host for maintenance"
for _ in 2 3; do
    follow_section "Replace the certificate authority"
    follow_section "Restart or upgrade every node"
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

destroy_host ledger-4.example.net
follow_section "Replace a ledger machine under another name"
cp -a deployment/profiles old-chain-profiles
leasehold put wallet/ann 0 --profile deployment/profiles/game/profile.toml
follow_section "Restore"
state_hash=$(sed -n 's/.*state hash \([0-9a-f]*\).*/\1/p' backup.log)
for number in 1 2 3 5 6; do
    grep -q "\"state_hash\":\"${state_hash:?}\"" "hosts/ledger-$number.example.net"/state/*.log
done
[[ $(leasehold get wallet/ann --json | jq -r '.records[0].value | @base64d') == 100 ]]
expect_failure chain leasehold backup refused --profile old-chain-profiles/admin/profile.toml
leasehold put wallet/ann 1 --profile deployment/profiles/game/profile.toml
echo "== [$SECONDS s] The drill passed: all five voters restored state hash $state_hash"
