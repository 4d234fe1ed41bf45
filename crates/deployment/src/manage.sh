#!/bin/sh
# shellcheck disable=SC2029 # Names are meant to expand on this side of ssh.
# Installs, waits for, restarts, stops and removes nodes. `leasehold init` rewrites this file.
# Needs `ssh root@HOST`, and systemd on each host.
set -eu

run_on_host() {
    ssh -o ConnectTimeout=10 "root@$host" "$1"
}

# Copies this machine's `leasehold` and the node's files to its host, and starts or restarts it.
install_node() {
    run_on_host 'cd /usr/local/bin && cat >leasehold.new && chmod 755 leasehold.new &&
        mv leasehold.new leasehold' <"$(command -v leasehold)"
    # A backup has private records.
    is_secret="-type f \( -name '*.key' -o -name 'backup-*' \)"
    # The pattern excludes the keys that a rotation has replaced. An executor of another chain is
    # killed, because it would wait forever to hand its delegations back.
    tar -C "$nodes" --exclude='signing.*.key' --mode=go= -chf - "$name" | run_on_host "set -e
        if grep -s '^chain_id' $target/node.toml | grep -qv $chain_id; then $kill_commands; fi
        id $user >/dev/null 2>&1 || useradd --system --shell /usr/sbin/nologin $user
        install -d -o root -g root -m 755 /etc/leasehold /var/lib/leasehold
        tar -C /etc/leasehold --no-same-owner -xf -
        find $target -type d -exec chmod 755 {} + -o $is_secret -exec chmod 600 {} + \
            -o -type f -exec chmod 644 {} +
        find $target \( $is_secret -o -name started \) -exec chown -hR $user: {} +
        cp $target/$unit /etc/systemd/system/
        systemctl daemon-reload
        systemctl enable $unit
        systemctl restart $unit"
}

# Returns once every process of the node is ready, and fails after 10 minutes.
wait_for_node() {
    while read -r url; do
        curl --silent --fail --output /dev/null --cacert "$deployment/monitoring/ca.pem" \
            --max-time 5 --retry 600 --retry-delay 1 --retry-max-time 600 --retry-all-errors \
            "$url/readyz" || { echo "$name is not ready: see $url/readyz" >&2 && exit 1; }
    done <"$nodes/$name/urls"
    # The chain has blocks now. A replacement machine learns that from these files.
    for directory in "$nodes"/*/started; do touch "$directory/$chain_id"; done
}

# Stops a voter only while the other four are current, and an executor host only while the other
# hosts have capacity for its delegations.
restart_node() {
    leasehold status --wait-until-safe "$name" --timeout 10m \
        --profile "$deployment/profiles/reader/profile.toml" >/dev/null
    install_node
    wait_for_node
    echo "restarted $name"
}

# An executor commits and hands back its delegations first, which needs the ledger.
stop_node() {
    run_on_host "systemctl stop $unit"
    echo "stopped $name"
}

# Needs no ledger, and rolls back what is not committed. A host that fails does not stop the others.
kill_node() {
    if run_on_host "[ ! -e /etc/systemd/system/$unit ] || { $kill_commands; }"; then
        echo "killed $name"
    else
        echo "cannot kill $name: make sure that $host is off" >&2
    fi
}

# The running node loads the pair by itself.
copy_certificate() {
    tar -C "$nodes/$name" --mode=go= -chf - public.key public.pem | run_on_host "set -e
        tar -C $target --no-same-owner -xf -
        chown $user: $target/public.key $target/public.pem"
}

# Stops the node, and deletes its unit, configuration and keys. Its data directory stays.
remove_node() {
    run_on_host "systemctl disable --now $unit && rm -r /etc/systemd/system/$unit $target"
    rm -r "${nodes:?}/$name"
}

# Prints the executor hosts before the ledger nodes.
order_for_stop() {
    for name; do [ -e "$nodes/$name/genesis.toml" ] || echo "$name"; done
    for name; do [ ! -e "$nodes/$name/genesis.toml" ] || echo "$name"; done
}

case ${1-} in
install) action=install_node ;;
wait) action=wait_for_node ;;
restart) action=restart_node ;;
stop) action=stop_node ;;
kill) action=kill_node ;;
copy-certificate) action=copy_certificate ;;
remove) action=remove_node ;;
*) echo "usage: $0 install|wait|restart|stop|kill|copy-certificate|remove NODE..." >&2 && exit 2 ;;
esac
shift
deployment=$(dirname "$0")
nodes=$deployment/nodes
chain_id=$(sed -n 's/^chain_id = "\([0-9a-f]*\)".*/\1/p' "$deployment/genesis.toml")
# shellcheck disable=SC2046 # A node's name is one word.
[ "$action" != stop_node ] || set -- $(order_for_stop "$@")
for name; do
    host=$(cat "$nodes/$name/host")
    unit=leasehold-$name.service
    user=$(sed -n 's/^User=//p' "$nodes/$name/$unit")
    target=/etc/leasehold/$name
    # The first stop keeps systemd from restarting the unit, and the second waits for its end.
    kill_commands="systemctl stop --no-block $unit; systemctl kill --signal=KILL $unit || true;
        systemctl stop $unit"
    "$action"
done
