#!/bin/sh
# shellcheck disable=SC2029 # Names are meant to expand on this side of ssh.
# Installs, waits for, restarts, upgrades, stops and removes nodes. `leasehold init` rewrites this file.
# Needs `ssh root@HOST`, and systemd on each host.
set -eu

run_on_host() {
    ssh -o ConnectTimeout=10 "root@$host" "$1"
}

select_node() {
    name=$1
    host=$(cat "$nodes/$name/host")
    unit=leasehold-$name.service
    user=$(sed -n 's/^User=//p' "$nodes/$name/$unit")
    target=/etc/leasehold/$name
    staging=/etc/leasehold/.$name.new
    state=/var/lib/leasehold/$name-$chain_id
    # The first stop keeps systemd from restarting the unit, and the second waits for its end.
    kill_commands="systemctl stop --no-block $unit; systemctl kill --signal=KILL $unit || true;
        systemctl stop $unit"
}

is_ledger_node() {
    [ -e "$nodes/$1/genesis.toml" ]
}

# Prints a setting of the TOML text on standard input.
read_setting() {
    sed -n "s/^$1 = \"*\([0-9a-f]*\).*/\1/p"
}

# The chain has blocks. A replacement machine learns that from these files.
mark_chain_as_started() {
    for directory in "$nodes"/*/started; do touch "$directory/$chain_id"; done
}

# This directory may be an old copy, so the host can know more: that the chain has started, or that
# a restore has replaced it. A host that does not answer tells nothing.
compare_with_host() {
    facts=$(run_on_host "grep -hs '^chain_id\\|^generation' $target/genesis.toml $target/chain.toml
        if [ -d $state ]; then echo has_state; fi
        if [ -e $target/started/$chain_id ] || grep -qs . $state/lease*; then echo has_started; fi
        " </dev/null 2>/dev/null) || return 0
    case $facts in *has_started*) mark_chain_as_started ;; esac
    host_chain_id=$(echo "$facts" | read_setting chain_id)
    host_generation=$(echo "$facts" | read_setting generation)
    [ "${host_chain_id:-$chain_id}" != "$chain_id" ] || return 0
    [ "${host_generation:=0}" -ge "$generation" ] || return 0
    # A chain of `leasehold init` may replace any other, except one that was restored after it.
    case $generation,$host_generation,$facts in
    0,[1-9]*has_state*) ;;
    0,*) return 0 ;;
    esac
    echo "$host has chain $host_chain_id of generation $host_generation, and $deployment has chain" \
        "$chain_id of generation $generation, so numbers would repeat. Use the latest copy of" \
        "$deployment, or repeat \`leasehold restore\`, which takes the next generation." >&2
    exit 1
}

# Before the chain's first start every host is asked, because those of the arguments may all be new.
compare_with_hosts() {
    [ -e "$nodes/ledger-1/started/$chain_id" ] || set -- "$nodes"/*
    process_ids=
    for node; do
        select_node "${node##*/}"
        compare_with_host &
        process_ids="$process_ids $!"
    done
    for process_id in $process_ids; do wait "$process_id"; done
}

print_permission_commands() {
    # Any file that is not known to be public may be a copy of a key. A backup has private records.
    is_secret="-type f ! \( -name node.toml -o -name genesis.toml -o -name chain.toml -o -name $unit \
        -o -name host -o -name urls -o -name ca.pem -o -name tls.pem -o -name 'import-*.bin' \)"
    printf '%s\n' "find $1 -type d -exec chmod 755 {} + -o $is_secret -exec chmod 600 {} + \\
            -o -type f -exec chmod 644 {} +
        find $1 \( $is_secret -o -name started \) -exec chown -hR $user: {} +"
}

# A node exits at a failed write, so a copy of $2 KiB to the directory $1 must not fill its disk even
# briefly. Some file systems report a size of 0.
print_space_check() {
    printf '%s\n' "if df -Pk $1 | awk 'NR == 2 && \$2 > 0 && \$4 < $2' | grep -q .; then
        echo '$host has less than $2 KiB free in $1' >&2; exit 1; fi"
}

# Prints the name of the chain's import or backup if the host has an intact copy. That file can be
# as large as the state, so the disk may have no space for a second one.
find_installed_first_state() {
    for file in "$nodes/$name"/backup-*.bin "$nodes/$name"/import-*.bin; do
        [ -e "$file" ] || continue
        checksum=$(run_on_host "cat $target/${file##*/} 2>/dev/null | cksum" </dev/null)
        [ "$checksum" != "$(cksum <"$file")" ] || { echo "${file##*/}" && return; }
    done
}

# Prints the size in KiB of the files that the arguments of `du` select.
measure_size() {
    du -skL --apparent-size "$@" | cut -f 1
}

# Copies this machine's `leasehold` and the node's files to its host, and starts or restarts it.
install_node() {
    # A broken connection looks like the end of the input, and a power loss empties unsynced files.
    # So each file gets its name only when it is complete and synced.
    binary=$(command -v leasehold)
    size=$(measure_size "$binary")
    run_on_host "set -e; cd /usr/local/bin; rm -f leasehold.new; trap 'rm -f leasehold.new' EXIT
        $(print_space_check /usr/local/bin "$size")
        cat >leasehold.new
        [ \"\$(cksum <leasehold.new)\" = '$(cksum <"$binary")' ]
        chmod 755 leasehold.new; sync leasehold.new; mv leasehold.new leasehold; sync ." <"$binary"
    installed=$(find_installed_first_state)
    size=$(measure_size ${installed:+"--exclude=$installed"} "$nodes/$name")
    file_count=$(find -L "$nodes/$name" -type f ! -name 'signing.*.key' ! -name "$installed" | wc -l)
    # The first state of an earlier chain is deleted, once the new genesis file is synced.
    hash_pattern='????????????????'
    # The pattern excludes the keys that a rotation has replaced. An executor of another chain is
    # killed, because it would wait forever to hand its delegations back.
    # A command that root ran can have created data files, whose owner systemd does not change.
    # That `chown` fails without a data directory, or if the running node deletes a file.
    tar -C "$nodes" --exclude='signing.*.key' ${installed:+"--exclude=$installed"} --mode=go= \
        -chf - "$name" | run_on_host "set -e
        id $user >/dev/null 2>&1 || useradd --system --shell /usr/sbin/nologin $user
        install -d -o root -g root -m 755 /etc/leasehold /var/lib/leasehold
        rm -rf $staging; trap 'rm -rf $staging' EXIT; mkdir -m 700 $staging
        $(print_space_check /etc/leasehold "$size")
        tar -C $staging --no-same-owner -xf -
        cd $staging/$name
        [ \$(find . -type f | wc -l) -eq $file_count ]
        $(print_permission_commands .)
        sync -f .
        if grep -s '^chain_id' $target/node.toml | grep -qv $chain_id; then $kill_commands; fi
        find . -type d -exec mkdir -p $target/{} \;
        find . -type f | while read -r file; do mv \"\$file\" \"$target/\$file\"; done
        cd /; rm -r $staging
        $(print_permission_commands "$target")
        cp $target/$unit /etc/systemd/system/$unit.new; sync -f $target /etc/systemd/system
        mv /etc/systemd/system/$unit.new /etc/systemd/system/$unit
        for file in $target/backup-$hash_pattern.bin $target/import-$hash_pattern.bin; do
            grep -qsF \"\${file##*/}\" $target/genesis.toml || rm -f \"\$file\"
        done
        systemctl daemon-reload
        systemctl enable $unit
        sync -f /etc/systemd/system
        chown -fhR $user: $state/ || true
        systemctl restart $unit"
}

# A host that is off does not keep the others from being installed.
try_install_node() {
    # In a condition, the shell would ignore the failures of the function's commands.
    set +e
    (set -e; install_node)
    status=$?
    set -e
    [ "$status" = 0 ] || { echo "cannot install $name on $host" >&2 && exit_status=1; }
}

fetch_url() {
    curl --silent --fail --cacert "$deployment/monitoring/ca.pem" \
        --max-time 15 --retry 600 --retry-delay 1 --retry-max-time 600 --retry-all-errors "$@"
}

is_archive() {
    case $1 in archive-*) is_ledger_node "$1" ;; *) false ;; esac
}

# Prints the archives of the deployment, except the selected node.
list_other_archives() {
    for directory in "$nodes"/archive-*; do
        [ "${directory##*/}" = "$name" ] || ! is_archive "${directory##*/}" || echo "${directory##*/}"
    done
}

# Returns once /readyz/current of one of the archives after $1 matches the pattern $1, and fails after
# 10 minutes. Sets `answer`.
wait_for_recordings() {
    pattern=$1
    shift
    deadline=$(($(date +%s) + 600))
    while [ "$(date +%s)" -lt "$deadline" ]; do
        for archive; do
            answer=$(curl --silent --cacert "$deployment/monitoring/ca.pem" --max-time 15 \
                "$(cat "$nodes/$archive/urls")/readyz/current") || answer="no answer"
            if echo "$answer" | grep -qE "$pattern"; then return; fi
        done
        sleep 1
    done
    return 1
}

# Returns once every process of the node is ready, and an archive is current. Fails after 10 minutes.
wait_for_node() {
    while read -r url; do
        fetch_url "$url/readyz" >/dev/null ||
            { echo "$name is not ready: see $url/readyz" >&2 && exit 1; }
    done <"$nodes/$name/urls"
    # After a failed `install`, the node of an earlier chain can still be ready.
    if ! is_on_chain; then
        echo "$name does not run chain $chain_id: install it" >&2 && exit 1
    fi
    mark_chain_as_started
    is_archive "$name" || return 0
    # Release 0.2.0 serves only the archives that it lists, and its restart follows this command.
    wait_for_recordings '^current$|refuses it' "$name" ||
        { echo "$name is not current, so keep the other archives' disks: $answer" >&2 && exit 1; }
    [ "$answer" = current ] || echo "$name gets its recordings once the other archives are restarted" >&2
}

# Whether the configuration on the host of the archive $1 has the archive $2, or cannot be read.
lists_archive() (
    select_node "$1"
    configuration=$(run_on_host "cat $target/node.toml" </dev/null) || return 0
    echo "$configuration" | grep -qxF "$(grep -m 1 '^index = ' "$nodes/$2/node.toml")"
)

# Whether the selected archive was installed before all of the others were added. They may be unable to
# copy its recordings until its restart, which keeps its disk.
lists_no_other_archive() {
    is_archive "$name" && [ -n "$(list_other_archives)" ] || return 1
    for archive in $(list_other_archives); do
        ! lists_archive "$name" "$archive" || return 1
    done
}

# Returns once another archive has the recordings of the selected one, or if no other exists.
wait_for_successor() {
    [ -n "$(list_other_archives)" ] || return 0
    peers=
    answer="it and the others were never in one host list"
    for archive in $(list_other_archives); do
        if lists_archive "$archive" "$name" || lists_archive "$name" "$archive"; then peers="$peers $archive"; fi
    done
    # shellcheck disable=SC2086 # A node's name is one word.
    [ -n "$peers" ] && wait_for_recordings '^current$' $peers && return
    echo "$name may have the only copy of a recording: $answer. To remove it anyway, stop it first." >&2
    exit 1
}

is_on_chain() {
    if is_ledger_node "$name"; then
        fetch_url "$(cat "$nodes/$name/urls")/v1/parameters" | grep -q "\"$chain_id\""
    else
        fetch_url "$(head -n 1 "$nodes/$name/urls")/readyz" --include | grep -q "$chain_id"
    fi
}

# A restore learns from these copies of the withdrawals after its backup. The host can run another
# chain than this directory names, if that is an old copy or a restore was never installed.
copy_last_principals() {
    copy_status=0
    mkdir -p "$deployment/last-principals" || return
    host_genesis=$(read_host_file "$target/genesis.toml") || copy_status=1
    for id in $({ echo "$host_genesis" | read_setting chain_id && echo "$chain_id"; } | uniq); do
        copy=$deployment/last-principals/$name-$id.toml
        principals=$(read_host_file "/var/lib/leasehold/$name-$id/last-principals.toml") ||
            { copy_status=1 && continue; }
        [ -n "$principals" ] || continue
        printf '%s\n' "$principals" >"$copy.new" && sync "$copy.new" && mv "$copy.new" "$copy" &&
            sync "$deployment/last-principals" "$deployment" || copy_status=1
    done
    return "$copy_status"
}

# Prints nothing if the file does not exist, and fails for any other error.
read_host_file() {
    run_on_host "[ ! -e $1 ] || cat $1"
}

# A failure does not keep the other nodes from being stopped.
try_copy_last_principals() {
    is_ledger_node "$name" || return 0
    copy_last_principals && return
    echo "cannot copy the last principals of $name, so a restore could revive a withdrawn key:" \
        "repeat this command before a restore" >&2
    exit_status=1
}

# Stops a voter only while the other four are current, and an executor host or a relay only while
# the others have capacity for its delegations or its spectators.
restart_node() {
    lists_no_other_archive || leasehold status --wait-until-safe "$name" --timeout 10m \
        --profile "$deployment/profiles/reader/profile.toml" >/dev/null
    install_node
    wait_for_node
    echo "restarted $name"
}

show_versions() {
    leasehold upgrade status --profile "$deployment/profiles/reader/profile.toml" "$@"
}

# Stops nothing if this machine's `leasehold` lacks the cluster's active version.
upgrade_node() {
    show_versions --require-supported >/dev/null
    restart_node
}

# Whether a process of the node answers HTTP.
is_running() {
    while read -r url; do
        curl --silent --cacert "$deployment/monitoring/ca.pem" --max-time 5 "$url/healthz" \
            >/dev/null && return 0
    done <"$nodes/$name/urls"
    return 1
}

# An executor commits and hands back its delegations first, which needs the ledger. So one that
# still runs keeps the ledger from being stopped, and a host that is off does not.
stop_node() {
    if is_ledger_node "$name" && [ -n "$running_executors" ]; then
        echo "stopping no ledger node, because these still run:$running_executors" >&2 && exit 1
    elif run_on_host "systemctl stop $unit"; then
        try_copy_last_principals
        echo "stopped $name"
    elif is_running; then
        echo "cannot stop $name, which still runs on $host" >&2 && exit_status=1
        is_ledger_node "$name" || running_executors="$running_executors $name"
    else
        echo "cannot stop $name: make sure that $host is off" >&2 && exit_status=1
    fi
}

# Needs no ledger, and rolls back what is not committed. A host that fails does not stop the others.
kill_node() {
    if run_on_host "[ ! -e /etc/systemd/system/$unit ] || { $kill_commands; }"; then
        try_copy_last_principals
        echo "killed $name"
    else
        echo "cannot kill $name: make sure that $host is off" >&2
    fi
}

# The running node loads the pair by itself.
copy_certificate() {
    tar -C "$nodes/$name" --mode=go= -chf - public.key public.pem | run_on_host "set -e
        rm -rf $staging; mkdir -m 700 $staging; cd $staging
        tar --no-same-owner -xf -
        chown $user: public.key public.pem; sync public.key public.pem
        mv public.key public.pem $target/; sync $target; rmdir $staging"
}

# Stops the node, and deletes its unit, configuration and keys. Its data directory stays.
remove_node() {
    if is_archive "$name" && is_running; then wait_for_successor; fi
    run_on_host "systemctl disable --now $unit && rm -r /etc/systemd/system/$unit $target"
    rm -r "${nodes:?}/$name"
}

# Prints the executor hosts and the relays before the ledger nodes.
order_for_stop() {
    for name; do is_ledger_node "$name" || echo "$name"; done
    for name; do ! is_ledger_node "$name" || echo "$name"; done
}

# Prints the replicas, the archives, the voters and the other nodes, so that a faulty release harms least.
order_for_upgrade() {
    for prefix in replica archive ledger; do
        for name; do case $name in "$prefix"-*) ! is_ledger_node "$name" || echo "$name" ;; esac done
    done
    for name; do is_ledger_node "$name" || echo "$name"; done
}

case ${1-} in
install) action=try_install_node ;;
wait) action=wait_for_node ;;
restart) action=restart_node ;;
upgrade) action=upgrade_node ;;
stop) action=stop_node ;;
kill) action=kill_node ;;
copy-certificate) action=copy_certificate ;;
remove) action=remove_node ;;
*) echo "usage: $0 install|wait|restart|upgrade|stop|kill|copy-certificate|remove NODE..." >&2 && exit 2 ;;
esac
shift
deployment=$(dirname "$0")
nodes=$deployment/nodes
chain_id=$(read_setting chain_id <"$deployment/genesis.toml")
generation=$(read_setting generation <"$deployment/genesis.toml")
: "${generation:=0}"
exit_status=0
running_executors=
# shellcheck disable=SC2046 # A node's name is one word.
case $action in
stop_node) set -- $(order_for_stop "$@") ;;
upgrade_node)
    [ $# != 0 ] || set -- $(ls "$nodes")
    set -- $(order_for_upgrade "$@")
    compare_with_hosts "$@"
    ;;
try_install_node | restart_node) compare_with_hosts "$@" ;;
esac
for node; do
    select_node "$node"
    "$action"
done
[ "$action" != upgrade_node ] || show_versions
[ "$exit_status" = 0 ]
