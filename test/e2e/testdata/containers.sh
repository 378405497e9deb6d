#!/usr/bin/env bash
# Emulates the pods of deploy/kubernetes.yml without a container engine. It must run as root of new user, mount,
# network and process namespaces, in a directory with the unpacked release, the Dockerfile and guide.sh.
#
# A pod is a network namespace, and its container is process 1 of a read-only root that has only the binary.
set -euo pipefail
export PATH="$PWD/bin:$PATH:/usr/sbin:/sbin"
pods=(wayfern-coordinator-{0..4} wayfern-server-{0..3})
fail() {
	echo "$*" >&2
	exit 1
}

mkdir -p image/{usr/bin,etc/wayfern,run,data,proc} secret configmap
cp bin/wayfern image/usr/bin/
touch image/run/identity.key
mount -t tmpfs tmpfs /run
ip link add bridge0 up type bridge
ip address add 10.0.0.1/16 dev bridge0
declare -A addresses
for index in "${!pods[@]}"; do
	pod=${pods[index]}
	addresses[$pod]=10.0.$((index + 1)).10
	ip netns add "$pod"
	ip link add "port$index" master bridge0 up type veth peer name eth0 netns "$pod"
	ip -netns "$pod" address add "${addresses[$pod]}/16" dev eth0
	ip -netns "$pod" link set eth0 up
	ip -netns "$pod" link set lo up
	echo "${addresses[$pod]} $pod.wayfern" >>image/etc/hosts
	mkdir -p "volumes/$pod/lost+found"
done

kubectl() {
	local target=configmap
	[ "$2" != secret ] || target=secret
	for (( ; $# > 1; )); do
		case $1 in
		--from-file) install -m 0440 "${2#*=}" "$target/${2%%=*}" ;;
		--from-literal) echo "${2#*=}" >"$target/${2%%=*}" ;;
		esac
		shift
	done
}

# list_variables POD prints those of the Dockerfile, and then those of the pod's StatefulSet.
list_variables() {
	sed -n 's/^ENV //p' Dockerfile
	sed -n "/^  name: ${1%-*}\$/,/^---/p" deploy/kubernetes.yml | sed -nE \
		-e "s/\\$\(POD_IP\)/${addresses[$1]}/" \
		-e 's/.*\{name: (WAYFERN_\w+), value: "(.*)"\}/\1=\2/p' \
		-e "s/.*\{name: (WAYFERN_\w+), valueFrom: .*key: found-until.*/\1=$(cat configmap/found-until)/p"
}

# run_in_pod POD [VARIABLE=VALUE]... ARGUMENT... replaces the shell by a container of that pod.
run_in_pod() {
	local variables
	mapfile -t variables < <(list_variables "$1")
	export POD=$1
	for (( ; ; )); do
		shift
		[[ $1 == WAYFERN_*=* ]] || break
		variables+=("$1")
	done
	exec ip netns exec "$POD" bash -euc '
		mount --bind -o ro image image
		mount --bind "volumes/$POD" image/data
		mount --bind -o ro configmap image/etc/wayfern
		[ ! -e "secret/$POD.key" ] || mount --bind -o ro "secret/$POD.key" image/run/identity.key
		exec env -i "$@"' container "${variables[@]}" "$(command -v unshare)" --pid --fork --mount-proc --root image /usr/bin/wayfern "$@"
}

declare -A runtime_pids
start_pod() {
	run_in_pod "$@" serve >>"$1.log" 2>&1 &
	runtime_pids[$1]=$!
}
signal_pod() { kill "-$1" $(<"/proc/${runtime_pids[$2]}/task/${runtime_pids[$2]}/children"); }
execute() { (run_in_pod "$@"); }
get_id() { execute "$1" status | sed -n 's/^peer id *//p'; }

probe() {
	local response
	exec 3<>"/dev/tcp/${addresses[$1]}/4190" || return
	printf 'GET %s HTTP/1.0\r\n\r\n' "$2" >&3
	read -r response <&3
	[[ $response == *" 200 "* ]]
}
wait_until_ready() {
	local pod
	for pod; do
		for ((deadline = SECONDS + 180; ; )); do
			(probe "$pod" /healthz && probe "$pod" /readyz) 2>/dev/null && break
			((SECONDS < deadline)) || fail "$pod is not ready: $(tail "$pod.log")"
			sleep 0.2
		done
	done
}

# expect_refusal TEXT POD [VARIABLE=VALUE]... expects that a start fails with TEXT, and leaves the volume's files as they are.
expect_refusal() {
	local output before
	before=$(ls -A "volumes/$2")
	! output=$(execute "${@:2}" serve 2>&1) && [[ $output == *"$1"* && $before == "$(ls -A "volumes/$2")" ]] || fail "expected a refusal with '$1': $output"
}

source ./guide.sh
expect_refusal "advertise" wayfern-server-0 WAYFERN_ADVERTISE=
expect_refusal "WAYFERN_MAX_ENTRIES" wayfern-server-0 WAYFERN_MAX_ENTRIES=many
expect_refusal "missing.toml" wayfern-server-0 WAYFERN_NETWORK_FILE=/missing.toml
expect_refusal "missing.key" wayfern-server-0 WAYFERN_KEY_FILE=/missing.key
expect_refusal "no key" wayfern-coordinator-0 WAYFERN_KEY_FILE=
expect_refusal "WAYFERN_FOUND_UNTIL" wayfern-coordinator-0 WAYFERN_FOUND_UNTIL=2999-01-01T00:00:00Z

for pod in "${pods[@]}"; do start_pod "$pod"; done
wait_until_ready "${pods[@]}"
cid=bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku
execute wayfern-server-0 provide "$cid"
id=$(get_id wayfern-server-0)
execute wayfern-server-0 config | grep 'metrics_listen = .:4190.'
wayfern certificate issue "$id" --owner us --network network.toml --operator-key operator/identity.key | execute wayfern-server-0 certificate install
! (exec 3<>"/dev/tcp/${addresses[wayfern-server-0]}/4180") 2>/dev/null || fail "the API is reachable from outside the pod"
[ ! -e volumes/wayfern-coordinator-0/identity.key ] || fail "the secret key was copied to the volume"

signal_pod HUP wayfern-server-0
execute wayfern-server-0 find "$cid"
signal_pod TERM wayfern-server-0
wait "${runtime_pids[wayfern-server-0]}" || fail "exit code $? after SIGTERM"
mv volumes/wayfern-server-0/identity.key saved.key
expect_refusal "no key" wayfern-server-0
install -m 0440 keys/0/identity.key secret/wayfern-server-0.key
expect_refusal "has the data of peer $id" wayfern-server-0 WAYFERN_KEY_FILE=/run/identity.key
mv saved.key volumes/wayfern-server-0/identity.key
start_pod wayfern-server-0
wait_until_ready wayfern-server-0

# All pods crash, and a coordinator loses its volume. Then a server does.
for pod in "${pods[@]}"; do signal_pod KILL "$pod"; done
wait
rm -r volumes/wayfern-coordinator-4/*
for pod in "${pods[@]}"; do start_pod "$pod"; done
wait_until_ready "${pods[@]}"
[ "$(get_id wayfern-server-0)" = "$id" ] || fail "the server has a new key"
signal_pod KILL wayfern-server-3
wait "${runtime_pids[wayfern-server-3]}" || true
rm -r volumes/wayfern-server-3/*
start_pod wayfern-server-3
wait_until_ready wayfern-server-3
execute wayfern-server-3 find "$cid"
! grep -E "open to other users|ignoring an environment variable|cannot open the socket" ./*.log || fail "a start has logged a warning"

# After the deadline, empty volumes found no second history.
for pod in "${pods[@]}"; do signal_pod KILL "$pod"; done
wait
rm -r volumes/wayfern-coordinator-*/*
echo 2020-01-01T00:00:00Z >configmap/found-until
for pod in "${pods[@]::5}"; do start_pod "$pod"; done
output=$(execute wayfern-coordinator-0 status --wait 10s 2>&1) && fail "the coordinators have founded the network again"
[[ $output == *"knows no leader"* ]] || fail "$output"
