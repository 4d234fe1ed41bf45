#!/usr/bin/env bash
# Follows docs/guides/kubernetes.md while matches are played and checked. The control plane is real, and
# kubernetes/kubelet.mjs runs the pods from the image. It needs root for the namespaces, the built
# TypeScript SDK, and a Prometheus that can discover pods, which Debian's cannot.
#
# Usage: kubernetes.sh LEASEHOLD_BINARY [MATCH_COUNT] [DURATION_S]
set -euo pipefail

if ! hash bwrap curl etcd helm ip jq kube-apiserver kubectl nginx node openssl prometheus umoci; then
    echo "install Debian's bubblewrap, curl, iproute2, jq, nginx, nodejs, openssl and umoci, and" \
        "conda-forge's etcd, kubernetes-client, kubernetes-helm, kubernetes-server and prometheus" >&2 && exit 2
fi
# shellcheck source=tests/operations/guide.sh
source "$(dirname "$0")/guide.sh"
# shellcheck source=tests/operations/kubernetes/control-plane.sh
source "$drill_directory/kubernetes/control-plane.sh"
enter_namespaces "$(realpath "$1")" "${2:-50}" "${3:-140}"
binary=$1 match_count=$2 duration_s=$3 guide_page=kubernetes.md
as_game=(--profile deployment/profiles/game/proxy.toml)
chart=(leasehold deploy/helm/leasehold --values deployment/kubernetes/values.yaml --values values.yaml)

unpack_image() {
    mkdir -p image/layout
    "$drill_directory/../../scripts/build-image" "$binary" image/leasehold.tar
    tar --extract --file image/leasehold.tar --directory image/layout
    # umoci accepts a truncated layer, which is the largest blob.
    tar --list --file "$(find image/layout/blobs -size +1M)" >/dev/null
    umoci list --layout image/layout >image/tag
    umoci unpack --image "image/layout:$(<image/tag)" image/bundle
    jq --exit-status '.process.user.uid == 65532' image/bundle/config.json
    chmod 755 . image/bundle
    cp "$(command -v bwrap)" "$(command -v nginx)" bin/
    cp "$binary" bin/leasehold
}

# The kernel discards a signal for which process 1 has no handler.
check_default_signal_handling() {
    local parent_pid status=0
    unshare --pid --fork leasehold sleep 30s &
    parent_pid=$!
    sleep 2
    kill "$(pgrep --parent "$parent_pid")"
    wait "$parent_pid" || status=$?
    ((status == 143))
}

check_chart() {
    local options=(--set 'executors.autoscaling.enabled=true,relays.autoscaling.enabled=true,listenAddress=::'
        --set 'proxy.ingress.enabled=true,proxy.autoscaling.enabled=true,voters.settings.limits\.max_connections=9')
    helm lint --strict deploy/helm/leasehold
    helm lint --strict --namespace leasehold "${chart[@]:1}" --set deployment.release=test-release
    helm template "${chart[@]}" "${options[@]}" |
        kubectl apply --server-side --force-conflicts --dry-run=server --filename - >accepted
    [[ $(grep -c 'horizontalpodautoscaler\|ingress' accepted) == 4 ]]
    expect_failure "minimum" helm template "${chart[@]}" --set executors.terminationGracePeriodSeconds=10
    expect_failure "not allowed" helm template "${chart[@]}" --set executors.settings.capacty=1
    expect_failure "above the maximum" helm template "${chart[@]}" --set-json archives.settings.max_history_bytes=1e19
    expect_failure "the certificates are for" helm template other "${chart[@]:1}"
    # This warns of each pod that is outside the strictest standard.
    kubectl label --warnings-as-errors namespace leasehold pod-security.kubernetes.io/enforce=restricted
}

wait_for_rollouts() {
    local workload
    for workload in statefulset/leasehold-{ledger,archive,executor} deployment/leasehold-{relay,proxy}; do
        kubectl rollout status "$workload" --timeout 3m >/dev/null
    done
}

check_status() {
    kubectl exec leasehold-ledger-2 -- leasehold status --json | jq --exit-status "$1"
}

check_placement() {
    kubectl get pods --selector app.kubernetes.io/component=ledger --output json | jq --exit-status '.items |
        (map(.spec.nodeName) | unique | length) == 5 and
        (group_by(.metadata.labels["topology.kubernetes.io/zone"]) | map(length) | sort) == [1, 2, 2]'
    check_status '[.executors[].zone] | sort == ["a", "b", "c"]'
    local pid
    pid=$(<pods/leasehold-ledger-1.pid)
    grep -qP '^Uid:\t65532\t' "/proc/$pid/status"
    grep -qP '^NSpid:.*\t1$' "/proc/$pid/status"
    [[ $(awk '$4 ~ /^rw/ && $2 !~ /^\/(dev|proc)/ { print $2 }' "/proc/$pid/mounts") == /var/lib/leasehold ]]
    [[ $(cat "/proc/$pid/root/etc/leasehold/keys/"* | grep -c 'BEGIN PRIVATE KEY') == 1 ]]
}

check_monitoring() {
    sed -i "s|^        namespaces:|        kubeconfig_file: $KUBECONFIG\n&|" deployment/monitoring/prometheus.yml
    start_prometheus
    wait_until 60 query_prometheus 'count(up{job="leasehold"} == 1) == 12'
    query_prometheus 'count(leasehold_certificate_expiry_seconds{certificate="public"} > time()) == 5'
    stop_prometheus
}

check_renewal() {
    local directory
    create_certificate play.example.net 2 play
    for directory in pods/leasehold-proxy-*/keys; do
        cat play.pem >"$directory/tls.crt" && cat play.key >"$directory/tls.key"
    done
    openssl s_client -connect play.example.net:8443 </dev/null 2>>openssl.log |
        openssl x509 -noout -serial | grep -qx serial=02
}

evict_pod() {
    jq --null-input --arg name "$1" '{apiVersion: "policy/v1", kind: "Eviction", metadata: {name: $name}}' |
        kubectl create --raw "/api/v1/namespaces/leasehold/pods/$1/eviction" --filename -
}

has_event() { grep -q " $1" events.log; }

has_no_pods() { [[ -z $(kubectl get pods --output name) ]]; }

# From one voter's exit until it is ready again, no other exits. Each exits at least once.
check_one_voter_at_a_time() {
    awk '$2 !~ /-ledger-/ { next }
        $3 == "exited" { if (absent) { print $2 " exited without " absent; exit 1 } absent = $2; exited[$2] }
        $3 == "started" && $2 == absent { started = 1 }
        $3 == "ready" && $2 == absent && started { absent = started = "" }
        END { if (length(exited) != 5) exit 1 }' events.log
}

ln -s "$drill_directory/../../deploy" deploy
unpack_image
check_default_signal_handling
create_certificate play.example.net 1 play
start_control_plane
# No load balancer maps port 443 to the proxy's own.
extract_code toml Install | sed 's/play.example.net/&:8443/; 1a public_ca = "issuer.pem"' >hosts.toml
{ extract_code yaml Install && echo 'dnsTtlSeconds: 3'; } >values.yaml
follow_section Install
wait_for_rollouts
check_chart
check_placement
check_monitoring
check_renewal
leasehold put wallet/ann saved "${as_game[@]}"

start_load "$drill_directory/kubernetes/scenario.toml" "$match_count" "$duration_s"
start_clients proxy.toml
follow_section Scale
wait_until 60 check_status '.executors | length == 5'
helm upgrade "${chart[@]}" --set executors.autoscaling.enabled=true,executors.replicas=2 >/dev/null
kubectl wait statefulset/leasehold-executor --for 'jsonpath={.spec.replicas}=5' --timeout 0
leasehold delegate match/new --executor leasehold-executor-5 --json "${as_game[@]}" >new.json
leasehold undelegate "$(jq .number new.json)" --put match/new=played "${as_game[@]}"

echo "== [$SECONDS s] With a voter down, neither an eviction nor a rollout takes another"
leasehold transfer-leadership --to ledger-3
kill -STOP "$(<pods/leasehold-ledger-1.pid)"
wait_until 60 has_event "leasehold-ledger-1 unready"
kubectl wait poddisruptionbudget/leasehold-ledger --for 'jsonpath={.status.disruptionsAllowed}=0'
expect_failure "disruption budget" evict_pod leasehold-ledger-2
# Every pod has the authority in its configuration.
leasehold init --rotate-authority
follow_section "Roll out a change"
wait_until 60 has_event "leasehold-ledger-5 signalled"
sleep 8
expect_failure "" has_event "leasehold-ledger-5 exited"
kill -CONT "$(<pods/leasehold-ledger-1.pid)"
wait_for_rollouts
check_one_voter_at_a_time

echo "== [$SECONDS s] Scale down, and evict"
helm upgrade "${chart[@]}" --set executors.replicas=2,relays.replicas=1 >/dev/null
wait_until 60 evict_pod leasehold-ledger-3
kubectl wait --for delete --timeout 1m pod/leasehold-executor-{3,4,5}
wait_until 60 evict_pod leasehold-executor-1
wait_until 60 check_status '[.executors[] | select(.is_draining | not)] | length == 2'
wait_for_rollouts
wait_until 60 check_status '.relays[0].spectator_count == 1'
check_clients
check_load

echo "== [$SECONDS s] Uninstall with an uncommitted transaction, and start cold"
leasehold backup monday.backup
leasehold delegate match/last --interval 60s --json "${as_game[@]}" >last.json
leasehold apply "$(jq .number last.json)" --put match/last=applied "${as_game[@]}"
helm uninstall leasehold
wait_until 90 has_no_pods
helm install "${chart[@]}" >/dev/null
wait_for_rollouts
[[ $(leasehold get match/last --json | jq -r '.records[0].value | @base64d') == applied ]]
expect_failure "" grep -E 'FAILED|KILLED|exited .* with [^0]' events.log

echo "== [$SECONDS s] Voters that have lost every volume do not begin the chain again"
# Only the voters know of a withdrawal through a copied profile.
cp -a deployment/profiles/admin copied-profile
leasehold principal withdraw game write:match/ --profile copied-profile/proxy.toml
leasehold put wallet/ann lost "${as_game[@]}"
deployment/manage kill >/dev/null
kubectl delete persistentvolumeclaims --all
helm install "${chart[@]}" >/dev/null
expect_failure "has started before" deployment/manage start
has_no_chain() { expect_failure "no voter has data of chain" leasehold get wallet/ann --timeout 2s; }
wait_until 60 has_no_chain
sleep 5
has_no_chain

create_claim() {
    mkdir volumes/backup && cp deployment/backup-*.bin volumes/backup && chmod 640 volumes/backup/*
    chgrp 65532 volumes/backup/*
    add_volume backup | jq '.spec.accessModes = ["ReadOnlyMany"] | ., {
        apiVersion, kind: "PersistentVolumeClaim", metadata,
        spec: {accessModes: .spec.accessModes, resources: {requests: .spec.capacity}}}' | kubectl create --filename -
}
extract_code sh Restore | sed '/^leasehold restore/a create_claim' >section.sh
# shellcheck source=/dev/null
source section.sh
wait_for_rollouts
[[ $(leasehold get wallet/ann --json | jq -r '.records[0].value | @base64d') == saved ]]
expect_failure unauthorized leasehold put match/1 1 "${as_game[@]}"
expect_failure "" grep FAILED events.log
echo "== [$SECONDS s] The chart passed"
