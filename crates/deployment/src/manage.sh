#!/bin/sh
# shellcheck disable=SC2029 # Names are meant to expand on this side of ssh.
# Installs, waits for, restarts and removes nodes. `leasehold init` rewrites this file.
# Needs `ssh root@HOST`, and systemd on each host.
set -eu

# Copies this machine's `leasehold` and the node's files to its host, and starts or restarts it.
install_node() {
    ssh "root@$host" 'cd /usr/local/bin && cat >leasehold.new && chmod 755 leasehold.new &&
        mv leasehold.new leasehold' <"$(command -v leasehold)"
    # The pattern excludes the keys that a rotation has replaced.
    tar -C "$nodes" --exclude='signing.*.key' -cf - "$name" | ssh "root@$host" "set -e
        id leasehold >/dev/null 2>&1 || useradd --system --shell /usr/sbin/nologin leasehold
        mkdir -p /etc/leasehold
        tar -C /etc/leasehold --no-same-owner -xf -
        chown leasehold /etc/leasehold/$name/*.key
        chmod -R a+X /etc/leasehold
        find /etc/leasehold/$name -type f ! -name '*.key' -exec chmod 644 {} +
        cp /etc/leasehold/$name/$unit /etc/systemd/system/
        systemctl daemon-reload
        systemctl enable $unit
        systemctl restart $unit"
}

# Returns once every process of the node is ready, and fails after 10 minutes.
wait_for_node() {
    while read -r url; do
        curl --silent --fail --output /dev/null --cacert "$nodes/$name/ca.pem" --max-time 5 \
            --retry 600 --retry-delay 1 --retry-max-time 600 --retry-all-errors "$url/readyz" ||
            { echo "$name is not ready: see $url/readyz" >&2 && exit 1; }
    done <"$nodes/$name/urls"
}

# Stops a voter only while the other four are current, and an executor host only while the other
# hosts have capacity for its delegations.
restart_node() {
    leasehold status --wait-until-safe "$name" --timeout 10m \
        --profile "$nodes/../profiles/reader/profile.toml" >/dev/null
    install_node
    wait_for_node
    echo "restarted $name"
}

# Stops the node, and deletes its unit, configuration and keys. Its data directory stays.
remove_node() {
    ssh "root@$host" "systemctl disable --now $unit &&
        rm -r /etc/systemd/system/$unit /etc/leasehold/$name"
    rm -r "${nodes:?}/$name"
}

case ${1-} in
install) action=install_node ;;
wait) action=wait_for_node ;;
restart) action=restart_node ;;
remove) action=remove_node ;;
*) echo "usage: $0 install|wait|restart|remove NODE..." >&2 && exit 2 ;;
esac
shift
nodes=$(dirname "$0")/nodes
for name; do
    host=$(cat "$nodes/$name/host")
    unit=leasehold-$name.service
    "$action"
done
