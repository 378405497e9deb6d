# Every target does its own set-up and needs only Go and make. The test of
# Helia's client also needs Node.js.

LINT_VERSION := v2.15.0
LINT := .tools/golangci-lint-$(LINT_VERSION)/golangci-lint

# The race detector needs cgo, which Go disables when there is no C compiler.
RACE_FLAG ?= $(if $(filter 1,$(shell go env CGO_ENABLED)),-race)

.PHONY: check build build-compare build-clients build-figures figures test test-unit test-simulated test-compare test-e2e lint demo install release clean
.NOTPARALLEL:

build:
	go build -o bin/ ./cmd/...

# The worker for `wayfern-lab compare` is a module of its own, with libp2p.
build-compare: build
	go build -C lab/kaddht -o ../../bin/wayfern-kaddht .

# Kubo, boxo's client and Helia's client, for the tests in test/e2e/ipfs_test.go.
build-clients: test/clients/helia/node_modules/.package-lock.json
	go build -C test/clients -o ../../.tools/clients/ ./boxo github.com/ipfs/kubo/cmd/ipfs

test/clients/helia/node_modules/.package-lock.json: test/clients/helia/package-lock.json
	@command -v npm >/dev/null || { echo "The test of Helia's client needs Node.js 20 or later, with npm." >&2; exit 1; }
	cd test/clients/helia && npm ci --ignore-scripts --no-audit --no-fund --no-update-notifier --loglevel=error

# A first verdict in about a minute: the fast packages whole, and the main paths in the simulator.
SLOW := /wayfern(/cmd/.*|/libp2prouting|/test/.*|/lab/(filtermodel|fleet|replay|runner|seeds)|/internal/(blockers|cli|coordinator|eventloop|httpapi|migration(/completeness)?|node|quorum|routing|store/(disk|schema)|transport))?$$
CORE_TESTS := EveryPairingFindsContent TooFewServersConfirmNothing RecordExpiresWithoutItsProvider \
	BulkReportsUnconfirmedIDsAndRetriesThem RenewalSendsNoEntriesAndOmitsWithdrawnContent \
	CutOffReplicaSetIsNeverReportedMissing RecordOnThreeHoldersSurvivesLosingTwo RestartOfEverythingLosesNothing \
	ThreeCoordinatorsGrowToFiveAndShrinkAgain MigrationForwardBackAndForward NewKeyspaceNeverCarriesTheMultihash

check:
	go vet ./...
	go test -vet=off $$(go list ./... | grep -vE '$(SLOW)')
	go test -vet=off -run "^Test($$(echo $(CORE_TESTS) | tr ' ' '|'))$$" ./test/sim/...

# The real-time stages run one at a time, because their peers must renew leases.
# They mostly wait, so with enough cores the stages that only compute run beside
# them, at the lowest priority.
REAL_TIME_STAGES := test-unit test-compare test-e2e
COMPUTE_STAGES = build-clients test-simulated $(EXTRA_STAGES)
CORE_COUNT ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

test:
	@if [ $(CORE_COUNT) -lt 16 ]; then exec $(MAKE) $(COMPUTE_STAGES) $(REAL_TIME_STAGES); fi; \
	nice -n 19 $(MAKE) $(COMPUTE_STAGES) & \
	$(MAKE) $(REAL_TIME_STAGES); exit_code=$$?; \
	wait $$! && exit $$exit_code

# These packages run in virtual time on one goroutine, where the race detector
# finds nothing and is ten times slower. Only the parallel simulator needs it.
SIMULATED := /(lab/(simulation|checker|runner|seeds|filtermodel)|internal/(blockers|migration|routing|roster)|test/(mutation|sim/[a-z]+))$$

# lab/replay runs alone, because it requires a rate of grants after a crash.
test-unit:
	go test $(RACE_FLAG) -timeout 30m $$(go list ./... | grep -vE '/wayfern/test/|/lab/replay$$|$(SIMULATED)')
	go test $(RACE_FLAG) ./lab/replay

# -count=1: the test cache does not track the binaries that some tests build.
test-simulated:
	go test -count=1 -timeout 60m $$(go list ./... | grep -E '$(SIMULATED)')
	go test $(RACE_FLAG) -timeout 30m -run Shard ./lab/simulation ./lab/runner

test-compare:
	go test -C lab/kaddht -count=1 ./...

# -p 1: each package fills the machine with processes.
test-e2e:
	go test -count=1 -p 1 -timeout 60m $$(go list ./test/... | grep -vE '$(SIMULATED)')

lint: $(LINT)
	for module in . lab/kaddht test/clients; do \
		(cd $$module && go vet ./... && "$(CURDIR)/$(LINT)" run) || exit_code=1; \
	done; exit $${exit_code:-0}

# The figures of docs/performance.md, which take hours; lab/figures.sh lists the PARTS.
figures: build-figures
	lab/figures.sh $(PARTS)

# With bin/ and lab/, other machines can each measure a part without Go.
build-figures: export CGO_ENABLED = 0
build-figures: build-compare
	go build -o bin/ ./lab/gateway
	go test -c -o bin/ ./test/e2e ./internal/node ./internal/migration ./internal/roster
	go test -c -o bin/sim-migration.test ./test/sim/migration
	echo '$(VERSION)' >bin/figures-version

demo: build
	bin/wayfern-lab demo

# Static binaries without paths of the build machine. GOOS and GOARCH select the platform.
VERSION ?= $(shell git describe --tags --match 'v[0-9]*' --always --dirty 2>/dev/null || echo unknown)
RELEASE_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X github.com/wayfern/wayfern/internal/cli.releaseVersion=$(VERSION)"
RELEASE_NAME = wayfern-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
DIST ?= dist
PREFIX ?= /usr/local

install:
	$(RELEASE_BUILD) -o "$(DESTDIR)$(PREFIX)/bin/" ./cmd/...

release: STAGE = $(DIST)/$(RELEASE_NAME)
release:
	rm -rf "$(STAGE)"
	$(RELEASE_BUILD) -o "$(STAGE)/bin/" ./cmd/...
	cp -R README.md CHANGELOG.md LICENSE docs deploy "$(STAGE)/"
	CGO_ENABLED=0 go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/... | sort -u | \
		{ echo Go "$$(go env GOROOT)"; cat; } | while read -r module directory; do \
			printf '\n==== %s ====\n\n' "$$module"; \
			find "$$directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -exec cat {} +; \
		done >"$(STAGE)/THIRD_PARTY_LICENSES"
	tar -czf "$(STAGE).tar.gz" -C "$(DIST)" "$(RELEASE_NAME)"
	rm -r "$(STAGE)"

clean:
	rm -rf bin dist .tools test/clients/helia/node_modules

$(LINT):
	GOBIN="$(CURDIR)/$(dir $@)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)
