#!/usr/bin/env bash
# Usage: generate.sh BINARY_DIRECTORY ARCHIVE
#
# Writes the data directories of a small network to ARCHIVE, with the binaries of
# a release. The archive of a released format must never be written again.
set -euo pipefail
wayfern=$1/wayfern archive=$(realpath "$2") directory=$(mktemp -d)
trap '"$wayfern" devnet down --dir "$directory"; rm -rf "$directory"' EXIT

run_devnet() { "$wayfern" devnet "$1" --dir "$directory" "${@:2}"; }
get_peer_field() { run_devnet status --json | jq -r ".peers[] | select(.name == \"$1\") | .$2"; }
# Prints the base16 CIDv1 of the raw blocks PREFIX+FIRST to PREFIX+LAST.
list_cids() { for index in $(seq "$2" "$3"); do printf 'f01551220%s\n' "$(printf '%s' "$1$index" | sha256sum | cut -c1-64)"; done; }
# client-0 has the new software, and client-3 the old.
provide_range() {
  for name in client-0 client-3; do
    "$wayfern" provide --api "$(get_peer_field $name api)" $(list_cids "$name/" "$1" "$2")
  done
}

run_devnet up --servers 8 --clients 4 --upgraded 1 --upgraded-clients 0.75 --record-lifetime 48h
until [ "$(run_devnet status --json | jq -r .phase)" = prefer-new ]; do sleep 1; done
provide_range 0 29
# A restart moves the first records from logs to tables.
for name in server-0 server-1 client-0 client-3; do run_devnet stop $name && run_devnet start $name; done
# A coordinator with a new disk makes the leader write a snapshot.
run_devnet stop coordinator-2
rm -r "$(get_peer_field coordinator-2 data_dir)/raft"
run_devnet start coordinator-2
"$wayfern" migration hold --api "$(get_peer_field client-0 api)" --operator-key "$directory/operator.key"
provide_range 30 39
status=$(run_devnet status --json)
data_directory=$(dirname "$(jq -r '.peers[0].data_dir' <<<"$status")")
# Runs the command ARGUMENTS on both providers, with their ids FIRST to LAST.
run_on_range() {
  for name in client-0 client-3; do
    "$wayfern" "${@:3}" --api "$(jq -r ".peers[] | select(.name == \"$name\") | .api" <<<"$status")" $(list_cids "$name/" "$1" "$2")
  done
}
run_on_range 0 4 provide --group first
run_on_range 3 9 provide --group second
for name in client-0 client-3; do
  "$wayfern" provide backup --api "$(get_peer_field $name api)" "$data_directory/$name.backup"
done
run_on_range 10 11 unprovide
sleep 5
# These withdrawals reach no server, and stay pending.
kill -STOP $(jq -r '.peers[] | select(.name | startswith("client") | not) | .pid' <<<"$status")
run_on_range 12 13 unprovide
run_on_range 14 14 unprovide --at-expiry

kill -KILL $(jq -r '.peers[].pid' <<<"$status")
date -u +%FT%TZ | tr -d '\n' >"$data_directory/stop-time"
tar --owner=0 --group=0 --numeric-owner -czf "$archive" -C "$data_directory" .
