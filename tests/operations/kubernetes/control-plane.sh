# shellcheck shell=bash
# A real Kubernetes control plane on loopback, with seven nodes in three zones that kubelet.mjs runs.

# `kubectl exec` needs a kubelet's streaming server, so this one enters the container itself.
wrap_kubectl() {
    cat >bin/kubectl <<END
#!/usr/bin/env bash
[[ " \$* " == *" exec "* ]] || exec $(command -v kubectl) "\$@"
while [[ \$2 != -- ]]; do shift; done
pid=\$(<"$PWD/pods/\$1.pid")
mapfile -d '' variables <"/proc/\$pid/environ"
exec env -i "\${variables[@]}" $(command -v nsenter) --target "\$pid" --mount --net --pid --root \\
    --setuid 65532 --setgid 65532 "\${@:3}"
END
    chmod +x bin/kubectl
    hash -r
}

add_node() {
    jq --null-input --arg name "$1" --arg zone "$2" '{
        apiVersion: "v1", kind: "Node",
        metadata: {name: $name, labels: {"kubernetes.io/hostname": $name, "topology.kubernetes.io/zone": $zone}},
        status: {capacity: {cpu: "64", memory: "256Gi", pods: "110"}}}'
}

add_volume() {
    jq --null-input --arg name "$1" --arg path "$PWD/volumes/$1" '{
        apiVersion: "v1", kind: "PersistentVolume", metadata: {name: $name},
        spec: {capacity: {storage: "2Ti"}, accessModes: ["ReadWriteOnce"], hostPath: {path: $path}}}'
}

start_control_plane() {
    local number zones=(a a a a b b c)
    mkdir -p control pods volumes
    echo 'nameserver 10.213.0.1' >control/resolv.conf
    mount --bind control/resolv.conf /etc/resolv.conf
    openssl genrsa -out control/accounts.key 2048
    echo 'administrator,administrator,1,system:masters' >control/tokens.csv
    export KUBECONFIG=$PWD/control/kubeconfig GOMAXPROCS=4
    export {HELM_CACHE_HOME,HELM_CONFIG_HOME,HELM_DATA_HOME,KUBECACHEDIR}="$PWD/control/cache"
    etcd --data-dir control/etcd --unsafe-no-fsync &>control/etcd.log &
    # The gate, which is on by default from Kubernetes 1.35, copies a node's zone to its pods.
    kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir control/certificates \
        --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none \
        --service-cluster-ip-range 10.214.0.0/24 --token-auth-file control/tokens.csv \
        --service-account-issuer https://localhost --service-account-key-file control/accounts.key \
        --service-account-signing-key-file control/accounts.key \
        --disable-admission-plugins TaintNodesByCondition \
        --feature-gates PodTopologyLabelsAdmission=true &>control/apiserver.log &
    kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
    kubectl config set-credentials test --token administrator
    kubectl config set-context test --cluster test --user test --namespace leasehold
    kubectl config use-context test
    wait_until 120 kubectl get --raw /readyz
    # Without these two, nothing marks the nodes as lost.
    kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
        --controllers '*,-node-lifecycle-controller,-pod-garbage-collector-controller' \
        &>control/controllers.log &
    kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 &>control/scheduler.log &
    # The first zone is larger, so that only a constraint keeps three voters out of it.
    {
        for number in "${!zones[@]}"; do add_node "node-$number" "${zones[number]}"; done
        for number in {1..14}; do add_volume "volume-$number"; done
    } | kubectl create --filename - >/dev/null
    wrap_kubectl
    node "$(dirname "${BASH_SOURCE[0]}")/kubelet.mjs" &>events.log &
}
