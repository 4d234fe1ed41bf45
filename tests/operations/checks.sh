# shellcheck shell=bash
# What the drills share: a checked load, Prometheus, and a public certificate authority.

# Usage: wait_until TIMEOUT_S COMMAND...
wait_until() {
    local deadline_s=$((SECONDS + $1))
    until "${@:2}" &>last-wait.log; do
        ((SECONDS < deadline_s)) || { echo "timed out: ${*:2}" && cat last-wait.log && return 1; } >&2
        sleep 0.3
    done
}

start_prometheus() {
    prometheus --config.file=deployment/monitoring/prometheus.yml \
        --web.listen-address=127.0.0.1:9090 &>prometheus.log &
    prometheus_pid=$!
}

stop_prometheus() { kill "$prometheus_pid"; }

query_prometheus() {
    curl --silent http://127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" |
        jq --exit-status '.data.result | length > 0' >/dev/null
}

# Usage: start_load SCENARIO MATCH_COUNT DURATION_S
start_load() {
    sed "s/^count = .*/count = $2/; s/^duration_s = .*/duration_s = $3/" \
        "$1" >scenario.toml
    leasehold bench scenario.toml --profile deployment/profiles/game/profile.toml \
        --key-prefix match/ --report report.json &>bench.log &
    load_pid=$!
    until grep -q 'the warm-up has ended' bench.log; do
        kill -0 "$load_pid" || { cat bench.log && return 1; }
        sleep 0.2
    done
    load_end_s=$((SECONDS + $3))
}

check_load() {
    echo "== [$SECONDS s] The load ends at $load_end_s s"
    ((SECONDS < load_end_s))
    wait "$load_pid" || { tail -n 40 bench.log && return 1; }
    jq --compact-output .measured report.json
}

# $1 is the file name of their profiles, and $2 is optionally this directory in another release's source.
start_clients() {
    node "${2:-$(dirname "${BASH_SOURCE[0]}")}/clients.mjs" "$1" &>clients.log &
    clients_pid=$!
}

check_clients() {
    local status=0
    kill "$clients_pid" && wait "$clients_pid" || status=$?
    cat clients.log
    return "$status"
}

# Writes $3.pem and $3.key for the host $1, with serial number $2, as the authority issuer.pem.
create_certificate() {
    local options=(req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc)
    [[ -e issuer.pem ]] || openssl "${options[@]}" -subj /CN=issuer -keyout issuer.key -out issuer.pem
    openssl "${options[@]}" -CA issuer.pem -CAkey issuer.key -set_serial "$2" -subj "/CN=$1" \
        -addext "subjectAltName=DNS:$1" -addext basicConstraints=CA:false -keyout "$3.key" -out "$3.pem"
} 2>>openssl.log
