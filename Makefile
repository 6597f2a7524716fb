GO ?= go

FUZZTIME ?= 5s

# Go runs as many packages at once as there are cores, as many tests in each, and as many threads in each server.
# But every pair sets aside 400 MB of disk, and a server stalls for seconds when its threads queue for cores.
AT_ONCE ?= $(shell test "$$(nproc)" -gt 5 && echo "-p 7 -parallel 5")
THREADS ?= $(shell test "$$(nproc)" -gt 5 && echo GOMAXPROCS=6)
SIDE_BY_SIDE ?= $(shell test "$$(nproc)" -gt 23 && echo -j 2)

VERSION ?= $(shell sed -n 's/^## \([0-9][^ ]*\).*/\1/p' CHANGELOG.md | head -n 1)
ARCHES ?= $(shell $(GO) env GOHOSTARCH)
# A release needs a Go without known flaws.
RELEASE_GO ?= go1.27.3
STATIC ?= bin/twinbox

.PHONY: build static release quick test test-all race-real race-stories race-simulated timed check package known fuzz mutations lint lint-python bug-lists clean

# Both programs, into bin/.
build:
	$(GO) build -o bin/ ./cmd/...

# A server that needs no shared library, to copy to any Linux host. It keeps cgo, as the build that we measure does.
static:
	CGO_ENABLED=1 $(GO) build -trimpath -tags netgo,osusergo -ldflags='-s -w -linkmode=external -extldflags=-static $(STAMP)' -o $(STATIC) ./cmd/twinbox

# Tarballs, .deb packages and their checksums, into dist/. It needs Debian or Ubuntu, and a C compiler for each of ARCHES.
release:
	GOTOOLCHAIN=$(RELEASE_GO) GO=$(GO) packaging/release.sh $(VERSION) $(ARCHES)

# Lint has run all of vet. On two cores, or a busy machine, a package can take longer than Go's default of ten minutes.
GOTEST = $(GO) test -vet=off -timeout 40m

# The stories on a fake clock, the longest first.
STORIES = $(addprefix ./test/stories/,damage rebuild sessions durability link ...)

# These use no real time, so they can have the cores that the stories leave.
SIMULATED = ./internal/lab/sim/... ./internal/core/merge ./internal/core/protocol

# These fail if a server is kept waiting, so they get the machine to themselves. TIMED_IN must have each one's package.
TIMED_IN = ./test/healing ./internal/lab/bench ./internal/lab/scenario ./internal/replication/peer ./test/stories/durability
TIMED = TestHealing|TestAFleetIsRoutedWhileAccountsMove|TestAFleetsLoadIsSplitAndMerged|TestAFullLineWithAShortQueueIsNotTakenForABadOne
TIMED := $(TIMED)|TestBackPressureIsNotSilenceAndSparesControl|TestSomeStuckConnectionsDoNotPassForAQueue|TestAFailedSyncStopsTheServer

# These start no server process.
IN_PROCESS = $(STORIES) ./internal/lab/sim/... $$($(GO) list ./internal/... | grep -v /lab/) ./test/layout

# Less than test: no lint, and not the longest stories.
quick:
	GOGC=300 $(GOTEST) -short -skip '$(TIMED)' $(IN_PROCESS)

# All that needs only Go, make and a C compiler. GOGC trades memory for a fifth to a third of a step's time.
test: lint
	GOGC=300 $(GOTEST) -skip '$(TIMED)' $(IN_PROCESS)
	CGO_ENABLED=0 $(GOTEST) ./internal/storage/segment

# Adds the race detector, real processes and faults, other programs, old releases, more seeds and the package. .ci/run installs what it needs.
test-all: test lint-python
	$(MAKE) race-real
	$(MAKE) -k $(SIDE_BY_SIDE) race-stories race-simulated
	$(MAKE) timed
	GOGC=1600 $(GOTEST) ./internal/lab/sim -run Seeds -seeds 3000
	$(MAKE) check
	$(MAKE) package

race-real:
	$(THREADS) $(GOTEST) -race $(AT_ONCE) -skip '$(TIMED)' $$($(GO) list ./cmd/... ./test/... ./... | grep -vxF "$$($(GO) list $(STORIES) $(SIMULATED))")

race-stories:
	$(THREADS) GO=$(GO) SKIP='$(TIMED)' test/stories/race.sh $(STORIES)

race-simulated:
	$(THREADS) nice $(GOTEST) -race $(AT_ONCE) -skip '$(TIMED)' $(SIMULATED)

timed:
	$(THREADS) $(GOTEST) -race -run '$(TIMED)' $(TIMED_IN)

# Installs the .deb for this machine, and runs a pair from it. It needs root.
package:
	$(MAKE) release ARCHES="$$($(GO) env GOHOSTARCH)"
	packaging/try-deb.sh dist/*.deb

# A minute of the checker that shares no code with the server.
check: build
	$(GO) run -C test/check . -twinbox "$(CURDIR)/bin/twinbox" -seed 1 -duration 45s -accounts 2 -pace 100ms \
		-faults cut,kill-apart,pause,empty-disk,old-disk -busy

# Shows each open bug on real servers. It needs root. BUGS is a pattern for the scripts' names.
known: build
	$(GO) build -C test/known/etcd -o "$(CURDIR)/bin/" tool && mv bin/server bin/etcd
	TWINBOX_PROGRAMS="$(CURDIR)/bin" $(GOTEST) ./test/known -count 1 -parallel 6 -run '/^$(BUGS)' $(if $(BUGS),-v)

# Gives every fuzzer in the tree fresh inputs for FUZZTIME. One that fails leaves its input under testdata/fuzz, where it becomes a test.
# Go now and then reports the end of that time itself as a failure, by a race in internal/fuzz, and with no other word.
fuzz:
	@grep -rE --include='*_test.go' '^func Fuzz' . | sed -E 's|^(.*)/[^/]*:func (Fuzz[A-Za-z0-9_]*).*|\1 \2|' | sort | { \
		failed=; \
		while read -r package name; do \
			echo "$$package $$name"; \
			out=$$($(GOTEST) "$$package" -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME) 2>&1 </dev/null) || \
				test "$$(echo "$$out" | sed -n '/^--- FAIL/,/^FAIL/s/^  *//p')" = "context deadline exceeded" || { echo "$$out"; failed=yes; }; \
		done; \
		test -z "$$failed"; }

# Takes out each safety rule in turn, and shows which of the simulator's checks notices.
mutations:
	$(GO) test ./internal/lab/sim -v -timeout 0 -run 'Mutations|OtherRules|BusyFigures' -mutate

lint:
	@unformatted=$$("$$($(GO) env GOROOT)/bin/gofmt" -l .) || exit 1; \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	$(GO) vet ./...
	$(GO) vet -C test/check .
	GOGC=400 $(GO) tool staticcheck ./...
	cd test/check && "$$($(GO) tool -C ../.. -n staticcheck)" .

lint-python:
	flake8

# Writes journal/bugs/README.md and docs/known-issues.md from the bugs' pages.
bug-lists:
	$(GO) test ./test/layout -count 1 -run BugLists -update

clean:
	rm -rf bin dist
