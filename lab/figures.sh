#!/usr/bin/env bash
# Measures the figures of docs/performance.md that need one machine.
#
#   lab/figures.sh [PART...]
#
# It needs the binaries of `make build-figures`, and writes FIGURES_DIRECTORY/PART.txt.
# Parts are independent, so several machines can run them side by side. A part that
# fails is a result too: the others still run, and the exit code is 1.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

compare='bin/wayfern-lab compare lab/scenarios'
simulate='bin/wayfern-lab run --simulate lab/scenarios'
benchmark='-test.run ^$ -test.benchtime 1x -test.bench'

# Each line is a part's name, the cores that it needs, with 4 GiB each, and its command.
parts="\
lookup-1         32 $compare/lookup.json --seed 1
lookup-2         32 $compare/lookup.json --seed 2
lookup-3         32 $compare/lookup.json --seed 3
complete          2 $simulate/lookup-complete.json
cut-links         8 $simulate/cut-links-wide.json
rack-loss         8 $simulate/rack-loss.json
upkeep           32 $compare/upkeep.json
capacity          8 $compare/capacity.json
gateway           8 bin/gateway --records 10000 --overhead-rate 0 --burst 0 --duration 6s --rates 30,1000,2000,3000,6000
idle              8 bin/e2e.test $benchmark Idle
announce         32 $compare/announce.json
announce-cpu      8 bin/e2e.test $benchmark Announce
join              8 bin/e2e.test $benchmark CatchUp
server            8 bin/e2e.test $benchmark ServerFootprint
coordinators     32 bin/wayfern-lab coordinators --servers 60000 --load-factor 3
faults           32 bin/wayfern-lab run lab/scenarios/faults.json
scale            32 bin/wayfern-lab run lab/scenarios/scale.json
crash             8 $compare/lookup-crash.json --system wayfern
flash-crowd       8 $compare/flash-crowd.json --system wayfern
simulated        32 $compare/lookup-60000.json --simulate
simulated-sparse 32 $compare/lookup-60000-sparse.json --simulate
old-provider      8 bin/sim-migration.test -test.run OldProviderCosts -test.v -cost-servers 4200 -cost-ids 65536
snapshot          8 bin/roster.test $benchmark Churn -test.benchtime 2000x
census            8 bin/migration.test -test.run ClientShareIsWithinOnePoint -test.v
full-server       8 bin/e2e.test $benchmark SparseKeyspace
provider          8 bin/node.test $benchmark ProvideStream -ids 5000000"

exit_with_usage_error() {
	printf '%s\n' "$@" >&2
	exit 2
}

find_part() { awk -v name="$1" '$1 == name' <<<"$parts"; }

measure_part() {
	local name expected_core_count command arguments core_count exit_code start_seconds=$SECONDS
	read -r name expected_core_count command <<<"$(find_part "$1")"
	read -ra arguments <<<"$command"
	core_count=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
	echo "$name at $(cat bin/figures-version), on $core_count cores (expected $expected_core_count): $command"
	WAYFERN_E2E_BINARIES="$PWD/bin" "${arguments[@]}"
	exit_code=$?
	echo "exit code $exit_code after $((SECONDS - start_seconds)) s"
	return "$exit_code"
}

[ -f bin/figures-version ] || exit_with_usage_error "The binaries are missing; run make build-figures."
# shellcheck disable=SC2046 # names have no spaces
[ $# -gt 0 ] || set -- $(cut -d' ' -f1 <<<"$parts")
for name; do
	[ -n "$(find_part "$name")" ] || exit_with_usage_error "Unknown part \"$name\", expected one of these:" "$parts"
done

output_directory=${FIGURES_DIRECTORY:-figures/$(cat bin/figures-version)}
mkdir -p "$output_directory" || exit
exit_code=0
for name; do
	measure_part "$name" 2>"$output_directory/$name.log" | tee "$output_directory/$name.txt" || exit_code=1
done
exit "$exit_code"
