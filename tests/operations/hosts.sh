# shellcheck shell=bash
# shellcheck disable=SC2029 # Names are meant to expand on this side of ssh.
# Simulated hosts. Each has its own processes, address, /etc, /var/lib and /usr/local/bin.
# The caller runs in its own mount, network and PID namespaces, in a scratch directory.

# Connects the caller to 10.213.0.0/24, and puts an `ssh` that enters a host into `bin`.
create_network() {
    mkdir -p bin hosts overlays
    mount -t tmpfs overlays overlays
    ip link set lo up
    ip link add name switch type bridge
    ip address add 10.213.0.1/24 dev switch
    ip link set switch up
    echo '127.0.0.1 localhost' >host-names
    mount --bind host-names /etc/hosts
    cat >bin/ssh <<END
#!/usr/bin/env bash
while [[ \$1 == -o ]]; do shift 2; done
pid=\$(cat "$PWD/hosts/\${1#root@}/pid") || exit 255
shift
exec nsenter --target "\$pid" --mount --net --pid \\
    env -i PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin \\
    taskset -c "\$(taskset -cp "\$pid" | sed 's/.*: //')" sh -c "\$*"
END
    chmod +x bin/ssh
}

# Starts a host with empty disks at an address that no host has had, and points its name there.
start_host() {
    local name=$1 number=$((++host_count + 1)) parent pid=
    local directory=$PWD/hosts/$name overlay=$PWD/overlays/$number
    mkdir -p "$directory"/{bin,state} "$overlay"/{upper,work}
    cp "$(dirname "${BASH_SOURCE[0]}")/systemctl" "$directory/bin/"
    # Hosts pin executors to their first cores, so each starts at another core if there are enough.
    local launcher=()
    if (($(nproc) > 2 * number + 2)); then
        launcher=(taskset -c "$((2 * number))-$(($(nproc --all) - 1))")
    fi
    "${launcher[@]}" unshare --mount --net --pid --fork --mount-proc \
        bash -c 'while true; do sleep 3600 & wait; done' 2>"$directory/boot.log" &
    parent=$!
    disown "$parent"
    until [[ $pid && $(<"/proc/$pid/comm") == bash ]]; do
        pid=$(pgrep --parent "$parent") || sleep 0.01
    done
    echo "$pid" >"$directory/pid"
    ip link add name "port$number" type veth peer name eth0 netns "$pid"
    ip link set "port$number" master switch up
    ssh "root@$name" "set -e
        mount -t overlay -o lowerdir=/etc,upperdir=$overlay/upper,workdir=$overlay/work etc /etc
        mount --bind $PWD/host-names /etc/hosts
        mount --bind $directory/bin /usr/local/bin
        mount --bind $directory/state /var/lib
        ip link set lo up
        ip address add 10.213.0.$number/24 dev eth0
        ip link set eth0 up"
    # In place, because every host has this file mounted. No line ever gets shorter or moves.
    local line
    line=$(printf '%-12s %s' "10.213.0.$number" "$name")
    awk -v name="$name" -v line="$line" \
        '$2 == name { $0 = line; found = 1 } { print } END { if (!found) print line }' \
        host-names >host-names.new
    dd if=host-names.new of=host-names conv=notrunc status=none
}

# Disconnects the host first, so that its peers see no connection close, and discards its disks.
destroy_host() {
    ssh "root@$1" ip link set eth0 down
    kill -KILL "$(<"hosts/$1/pid")"
    mv "hosts/$1" "hosts/$1.destroyed"
}
