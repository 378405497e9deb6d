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
for name in client-0 client-3; do
  "$wayfern" unprovide --api "$(get_peer_field $name api)" $(list_cids "$name/" 10 14)
done
sleep 5

status=$(run_devnet status --json)
kill -KILL $(jq -r '.peers[].pid' <<<"$status")
data_directory=$(dirname "$(jq -r '.peers[0].data_dir' <<<"$status")")
date -u +%FT%TZ | tr -d '\n' >"$data_directory/stop-time"
tar --owner=0 --group=0 --numeric-owner -czf "$archive" -C "$data_directory" .
