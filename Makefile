GO ?= go

FUZZTIME ?= 5s

# Go runs as many packages at once as there are cores, as many tests in each, and as many threads in each server.
# But every pair sets aside 400 MB of disk, and a server stalls for seconds when its threads queue for cores.
AT_ONCE ?= $(shell test "$$(nproc)" -gt 5 && echo "-p 7 -parallel 5")
THREADS ?= $(shell test "$$(nproc)" -gt 5 && echo GOMAXPROCS=6)

VERSION ?= $(shell sed -n 's/^## \([0-9][^ ]*\).*/\1/p' CHANGELOG.md | head -n 1)
ARCHES ?= $(shell $(GO) env GOHOSTARCH)
# A release needs a Go without known flaws.
RELEASE_GO ?= go1.27.3
STATIC ?= bin/twinbox

.PHONY: build static release quick test unit stories test-all race-real race-stories timed healing seeds soak check package known fuzz mutations lint lint-python bug-lists clean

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
# A cached pass would make a second run a retry of the first one's failures.
GOTEST = $(GO) test -vet=off -timeout 40m -count 1

# Makes some targets one after another, and goes on after a failure, so that one run names them all.
IN_TURN = @failed=; for stage in $(1); do began=$$(date +%s); $(MAKE) --no-print-directory $$stage || failed="$$failed $$stage"; \
	echo "== $$stage took $$(($$(date +%s) - began)) s"; done; test -z "$$failed" || { echo "== FAILED:$$failed"; exit 1; }

# The stories on a fake clock, the longest first.
STORIES = $(addprefix ./test/stories/,damage rebuild sessions durability link ...)

# These use no real time either.
SIMULATED = ./internal/lab/sim/... ./internal/core/merge ./internal/core/protocol

# These fail if a server is kept waiting, so they get the machine to themselves. TIMED_IN must have each one's package.
TIMED_IN = ./test/healing ./internal/lab/bench ./internal/lab/scenario ./internal/replication/peer ./test/stories/durability
TIMED = TestHealing|TestAFleetIsRoutedWhileAccountsMove|TestAFleetsLoadIsSplitAndMerged|TestAFullLineWithAShortQueueIsNotTakenForABadOne
TIMED := $(TIMED)|TestBackPressureIsNotSilenceAndSparesControl|TestSomeStuckConnectionsDoNotPassForAQueue|TestAFailedSyncStopsTheServer

# Lists the packages of some patterns, in their order, but for those on a fake clock or none.
ON_REAL_CLOCK = $$($(GO) list $(1) | grep -vxF "$$($(GO) list $(STORIES) $(SIMULATED))")

# Less than test: no lint, and not the longest stories.
quick:
	$(call IN_TURN,"unit SHORT=-short" "stories SHORT=-short")

# All that needs only Go, make and a C compiler.
test:
	$(call IN_TURN,lint unit stories)

# These start no server process. They use the real clock, so the stories, which take every core, don't run beside them.
unit:
	$(THREADS) $(GOTEST) $(SHORT) $(AT_ONCE) -skip '$(TIMED)' $$(echo "$(call ON_REAL_CLOCK,./internal/storage/... ./internal/...)" | grep -v /lab/) ./test/layout
	CGO_ENABLED=0 $(GOTEST) $(SHORT) ./internal/storage/segment

# GOGC trades memory for a fifth to a third of a step's time.
stories:
	GOGC=300 $(GOTEST) $(SHORT) -skip '$(TIMED)' $(STORIES) $(SIMULATED)

# Adds the race detector, real processes and faults, other programs, old releases, more seeds and the package. .ci/run installs what it needs.
test-all:
	$(call IN_TURN,lint lint-python unit stories race-real race-stories timed healing seeds check known package)

# The longest come first.
race-real:
	TWINBOX_LONG=1 $(THREADS) $(GOTEST) -race $(AT_ONCE) -skip '$(TIMED)' $(call ON_REAL_CLOCK,./cmd/twinbox ./internal/storage/store ./internal/storage/body ./test/... ./...)

race-stories:
	$(THREADS) GO=$(GO) FLAGS=-race SKIP='$(TIMED)' test/apart.sh $(SIMULATED) $(STORIES)

timed:
	$(THREADS) $(GOTEST) -race -run '$(TIMED)' $(TIMED_IN)

# With the stories that take a minute or more each.
healing:
	$(THREADS) $(GOTEST) ./test/healing -long

seeds:
	GOGC=1600 $(GOTEST) ./internal/lab/sim -run Seeds -seeds 3000

# Each story is a random trial, as the scheduler is real. This plays those that RUN matches 200 times, or else those in the files that have changed
# since BASE. Run it before you merge. Every failure is a bug, and no pass cancels one.
BASE ?= origin/main
RUN ?= ^($(shell git diff --name-only --diff-filter=AM $(BASE) -- 'test/stories/*_test.go' | xargs -r sed -n 's/^func \(Test[A-Za-z0-9_]*\).*/\1/p' | paste -sd '|'))$$
TIMES ?= 200
soak:
	GOGC=300 $(THREADS) GO=$(GO) ONLY='$(RUN)' SKIP='$(TIMED)' TIMES=$(TIMES) test/apart.sh $(STORIES)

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
	TWINBOX_PROGRAMS="$(CURDIR)/bin" $(GOTEST) ./test/known -parallel 6 -run '/^$(BUGS)' $(if $(BUGS),-v)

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
