# shellcheck shell=bash
# Runs the sections of a page in docs/guides/ on simulated hosts.

drill_directory=$(dirname "$(realpath "$0")")
host_count=0 guide_page=operations.md
# shellcheck source=tests/operations/hosts.sh
source "$drill_directory/hosts.sh"
# shellcheck source=tests/operations/checks.sh
source "$drill_directory/checks.sh"

# Runs the calling script again with these arguments, in a scratch directory and in namespaces with
# which every process, mount and link ends. Returns only in that second run.
enter_namespaces() {
    if [[ $$ != 1 ]]; then
        local script scratch_directory
        script=$(realpath "$0") scratch_directory=$(mktemp -d)
        cd "$scratch_directory" || exit
        unshare --mount --net --pid --fork --kill-child --mount-proc "$script" "$@" ||
            { echo "the drill failed; its files are in $scratch_directory" >&2 && exit 1; }
        exec rm -r "$scratch_directory"
    fi
    trap 'echo "failed at line $LINENO: $BASH_COMMAND" >&2' ERR
    create_network
    PATH=$PWD/bin:$PATH
    unset "${!LEASEHOLD_@}" {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
}

# Prints the code blocks in language $1 under the guide's heading $2.
extract_code() {
    awk -v fence="\`\`\`$1" -v heading="## $2" '
        /^## / { in_section = $0 == heading }
        $0 == "```" { in_block = 0 }
        in_block { print; found = 1 }
        in_section && $0 == fence { in_block = 1 }
        END { exit !found }' "$drill_directory/../../docs/guides/$guide_page"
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
