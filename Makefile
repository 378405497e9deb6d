# Every target does its own set-up and needs only Go and make.

LINT_VERSION := v2.15.0
LINT := .tools/golangci-lint-$(LINT_VERSION)/golangci-lint

# The race detector needs cgo, which Go disables when there is no C compiler.
RACE_FLAG ?= $(if $(filter 1,$(shell go env CGO_ENABLED)),-race)

.PHONY: build build-compare build-clients test test-unit test-compare test-e2e lint demo install release clean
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

test: test-unit test-compare test-e2e

# These packages run in virtual time on one goroutine, where the race detector
# finds nothing and is ten times slower. Only the parallel simulator needs it.
SEQUENTIAL := /(lab/(simulation|checker|runner|seeds)|internal/(migration|routing|roster))$$

test-unit:
	go test $(RACE_FLAG) -timeout 30m $$(go list ./... | grep -vE '/wayfern/test/|$(SEQUENTIAL)')
	go test -timeout 30m $$(go list ./... | grep -E '$(SEQUENTIAL)')
	go test $(RACE_FLAG) -run Shard ./lab/simulation ./lab/runner

test-compare:
	go test -C lab/kaddht -count=1 ./...

# -count=1: the test cache does not track the binaries that these tests build.
# -p 1: each package fills the machine with processes that must renew leases.
test-e2e:
	go test -count=1 -p 1 -timeout 60m ./test/...

lint: $(LINT)
	go vet ./...
	$(LINT) run
	cd lab/kaddht && go vet ./... && ../../$(LINT) run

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
	rm -rf bin dist .tools

$(LINT):
	GOBIN="$(CURDIR)/$(dir $@)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_VERSION)
