#!/bin/sh
# Begins or kills the chain of a Helm release. `leasehold init` rewrites this file.
set -eu
release=@RELEASE@ namespace=@NAMESPACE@ chain_id=@CHAIN_ID@
deployment=$(dirname "$0")
selector=app.kubernetes.io/name=leasehold,app.kubernetes.io/instance=$release

run_kubectl() {
    kubectl --namespace "$namespace" "$@"
}

# Voters with empty volumes cannot tell a first start from the loss of all data, but this directory can.
start_chain() {
    marker=$deployment/started/$chain_id
    if [ -e "$marker" ]; then
        echo "chain $chain_id has started before, as $marker shows. If its volumes are lost," \
            "restore a backup: a second start would repeat its heights and numbers." >&2
        exit 1
    fi
    if ! run_kubectl get configmap "$release-ledger" --output yaml | grep -q "$chain_id"; then
        echo "the release $release does not run chain $chain_id: install it" >&2 && exit 1
    fi
    for number in 1 2 3 4 5; do
        run_kubectl wait "pod/$release-ledger-$number" --timeout 10m --for create >/dev/null
        run_kubectl wait "pod/$release-ledger-$number" --timeout 10m \
            --for 'jsonpath={.status.containerStatuses[0].state.running.startedAt}' >/dev/null
    done
    for number in 1 2 3 4; do
        run_kubectl exec "$release-ledger-$number" -- leasehold ledger --start-chain
    done
    # The last permit begins the chain, even if its answer is lost.
    mkdir -p "$deployment/started"
    touch "$marker"
    sync "$marker" "$deployment/started"
    if ! run_kubectl exec "$release-ledger-5" -- leasehold ledger --start-chain; then
        echo "if chain $chain_id does not start, delete $marker and repeat this command" >&2 && exit 1
    fi
    echo "chain $chain_id starts once every voter has loaded its first state"
}

# A restore learns from these copies of the withdrawals after its backup.
copy_last_principals() {
    directory=$deployment/last-principals
    mkdir -p "$directory"
    # The release can run another chain than this directory names, if a restore was never installed.
    running_chain_id=$(run_kubectl get configmap "$release-ledger" --output 'jsonpath={.data.profile\.toml}' |
        sed -n 's/^chain_id = "\(.*\)"/\1/p')
    pods=$(run_kubectl get pods --output name --selector "$selector,app.kubernetes.io/component in (ledger,archive)")
    [ -z "$pods" ] || [ -n "$running_chain_id" ] || has_all_copies=false
    for pod in $pods; do
        copy=$directory/${pod#pod/}-$running_chain_id.toml
        if ! principals=$(run_kubectl exec "${pod#pod/}" -- leasehold ledger --print-principals); then
            echo "cannot copy the last principals of $pod, so a restore may miss a withdrawal" >&2
            has_all_copies=false
        elif [ -n "$principals" ]; then
            printf '%s\n' "$principals" >"$copy.new" && sync "$copy.new" && mv "$copy.new" "$copy" ||
                has_all_copies=false
        fi
    done
}

# Needs no ledger, and rolls back what is not committed. The volumes stay.
kill_release() {
    has_all_copies=true
    copy_last_principals
    if ! "$has_all_copies" && [ "$1" != --force ]; then
        echo "the release still runs: repeat this command, or add --force to do without those copies" >&2 && exit 1
    fi
    helm uninstall "$release" --namespace "$namespace" --ignore-not-found
    run_kubectl delete pods --selector "$selector" --grace-period 1
}

case ${1-} in
start) start_chain ;;
kill) kill_release "${2-}" ;;
*) echo "usage: $0 start|kill [--force]" >&2 && exit 2 ;;
esac
