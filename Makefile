GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
RELEASE_PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
VERSION ?= $(shell git describe --tags --always --dirty)

FUZZ_TIME ?= 10s
# The seeds of each simulated scenario in `make test`. CI runs 300.
SEEDS ?= 60
CORE_COUNT = $$(nproc 2>/dev/null || sysctl -n hw.ncpu)
# The tests of these two lists depend on the wall clock: they time whole clusters of processes, or nodes and sockets
# within the test's process. The tests of all other packages give the same result on a busy machine.
# `go test` starts packages in the order given, so the longest come first. `go list` prints each package once.
PROCESS_PACKAGES = $(shell go list ./cmd/... $(addprefix ./test/,faults results shards conformance upgrade ...))
SOCKET_PACKAGES = $(shell go list $(addprefix ./internal/,worker/backend gateway tools/bench storage/replication \
	storage/resultstore worker base/heapmemory gateway/httpserver learner learner/client net/eventloop net/pki net/transport \
	storage/audit/remote tools/bench/generator worker/backend/httpclient) ./deploy ./benchmarks/machines)
# These tests of test/faults leave a node a fraction of a core, or compare latencies. They run with no other package.
EXCLUSIVE_TESTS = ^(TestFloodAboveAFloor|TestShardWithoutTime|TestStarvedGatewayKeeps|TestSlowLearnerDelays)
SIMULATION_PACKAGE = $(shell go list ./internal/testing/simulation)
FAST_PACKAGES = $(filter-out $(PROCESS_PACKAGES) $(SOCKET_PACKAGES) $(SIMULATION_PACKAGE),$(shell go list ./...))
# The packages that share memory between goroutines. The gateway's tests also run guards, workers and a learner.
RACE_PACKAGES ?= $(addprefix ./internal/,worker/backend gateway net/eventloop net/transport gateway/httpserver guard guard/shard learner learner/client storage/replication storage/wal worker)
# Several packages start whole clusters, so each package that runs at once gets four cores.
PACKAGE_PARALLELISM = $$(( ($(CORE_COUNT) + 3) / 4 ))
# Each of PROCESS_PACKAGES gets at least ten cores, or the whole machine.
PROCESS_PARALLELISM = $$(( $(CORE_COUNT) < 20 ? 1 : $(CORE_COUNT) / 10 ))

.PHONY: build test test-timed test-experiments race golden fuzz lint release release-files clean

build:
	go build -o bin/floorguard ./cmd/floorguard

# `make lint` runs go vet. The simulations allocate much and retain little.
test:
	@GOGC=400 go test -vet off -timeout 20m $(FAST_PACKAGES)
	@GOGC=400 go test -vet off -timeout 20m $(SIMULATION_PACKAGE) -seeds $(SEEDS)

test-timed:
	go test -p $(PACKAGE_PARALLELISM) -timeout 10m $(SOCKET_PACKAGES)
	go test -p $(PROCESS_PARALLELISM) -timeout 40m -skip '$(EXCLUSIVE_TESTS)' $(PROCESS_PACKAGES)
	go test -timeout 10m -run '$(EXCLUSIVE_TESTS)' ./test/faults

# experiments/ is a module of its own, so that the product does not depend on its libraries.
test-experiments:
	go -C experiments test -p $(PACKAGE_PARALLELISM) -timeout 10m ./...

# A race in a node that a test started does not fail that test, so every process writes its reports to one directory.
race:
	@reports=$$(mktemp -d); GORACE="log_path=$$reports/race" go test -race -count 1 -p $(PACKAGE_PARALLELISM) -timeout 10m $(RACE_PACKAGES); \
		status=$$?; find "$$reports" -type f -exec cat {} +; rmdir "$$reports" && exit $$status

# Rewrites the golden bytes of the unreleased cluster version, after an intended change of a frame or a stored format.
golden:
	UPDATE_GOLDEN=1 go test -count 1 -run Golden $$(find ./internal -name golden_test.go -exec dirname {} \;)

# Runs each fuzz target for FUZZ_TIME.
fuzz:
	git grep -o '^func Fuzz[A-Za-z0-9]*' -- '*_test.go' | { status=0; while IFS=': ' read -r file _ name; do \
		go test "./$${file%/*}" -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) || status=1; \
	done; exit $$status; }

lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	go -C experiments vet ./...
	cd experiments && ../$(GOLANGCI_LINT) run ./...

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Writes one archive of a static binary for each platform, and their checksums, to dist/.
release:
	rm -rf dist
	set -e; for platform in $(RELEASE_PLATFORMS); do \
		name=floorguard-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			go build -buildvcs=true -trimpath -ldflags '-s -w' -o dist/$$name/floorguard ./cmd/floorguard; \
		$(MAKE) release-files RELEASE_DIRECTORY=dist/$$name; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

# The manual and the files that it links to. It names sources and the journal by their paths, without a link.
release-files:
	git ls-files -z LICENSE README.md CHANGELOG.md api deploy docs examples scenarios \
		':!*.go' ':!*/buf.gen.yaml' ':!*/testdata/*' ':!*_test.yaml' ':!deploy/Dockerfile*' | \
		tar -c --null -T - -f - | tar -x -C $(RELEASE_DIRECTORY) -f -

clean:
	rm -rf bin dist
