#!/usr/bin/env bash
# Emulates the machines of docs/deployment.md, and then sources the script $1.
# It must run as root of new user, mount, network and process namespaces.
#
# A machine is a network namespace with its own /var/lib, /usr/local/bin and
# /etc/systemd/system. Functions replace ssh, scp, useradd and systemctl.
set -euo pipefail
export MACHINES="$PWD/machines" PATH="/usr/local/bin:$PATH:/usr/sbin:/sbin"

mount -t tmpfs tmpfs /run
ip link set lo up
ip link add bridge0 up type bridge
ip address add 10.0.0.1/16 dev bridge0
for index in 1 2 3 4 5 6; do
	address=10.0.$index.10
	ip netns add "$address"
	ip link add "port$index" master bridge0 up type veth peer name eth0 netns "$address"
	ip -netns "$address" address add "$address/16" dev eth0
	ip -netns "$address" link set eth0 up
	ip -netns "$address" link set lo up
	mkdir -p "$MACHINES/$address"/{var/lib,usr/local/bin,etc/systemd/system}
done

# As with SSH, a shell on the machine splits the words again.
ssh() {
	ROOT="$MACHINES/${1#root@}" ip netns exec "${1#root@}" bash -euc '
		for path in /var/lib /usr/local/bin /etc/systemd/system; do mount --bind "$ROOT$path" "$path"; done
		cd /
		eval "$*"' ssh "${@:2}"
}

scp() {
	local target=${2#root@}
	cp "$1" "$MACHINES/${target%%:*}${target#*:}"
}

# The user namespace has one user.
useradd() { :; }

start_unit() {
	local command
	systemd-analyze verify --man=no "$1.service" 2>&1 | { ! grep wayfern; }
	command=$(sed -n "s/%i/${1#*@}/g; s/^ExecStart=//p" /etc/systemd/system/wayfern@.service)
	{
		$command &
		echo $! >"$ROOT/$1.pid"
		wait $! || echo "panic: exit code $?"
		rm "$ROOT/$1.pid"
	} </dev/null >>"$ROOT/$1.log" 2>&1 &
}

stop_units() {
	local unit
	for unit; do kill "$(cat "$ROOT/$unit.pid")"; done
	for unit; do
		while [ -e "$ROOT/$unit.pid" ]; do sleep 0.05; done
	done
}

systemctl() {
	local unit
	case "$1 $2" in
	"enable --now") start_unit "$3" ;;
	"disable --now") stop_units "$3" ;;
	"start "*) start_unit "$2" ;;
	"stop "*) stop_units "$2" ;;
	"restart "*)
		stop_units "${@:2}"
		for unit in "${@:2}"; do start_unit "$unit"; done
		;;
	*) return 1 ;;
	esac
}

export -f useradd systemctl start_unit stop_units
source "$1"
