GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
RELEASE_PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
VERSION ?= $(shell git describe --tags --always --dirty)

FUZZ_TIME ?= 10s
TIMED_PACKAGES = $(shell go list ./test/...)
OTHER_PACKAGES = $(filter-out $(TIMED_PACKAGES),$(shell go list ./...))

.PHONY: build test fuzz lint release clean

build:
	go build -o bin/floorguard ./cmd/floorguard

# Several packages start whole clusters, so each package that runs at once gets four cores.
# The packages under test/ check time limits of real processes, so they run alone.
test:
	@go test -p $$(( ($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 3) / 4 )) -timeout 10m $(OTHER_PACKAGES)
	go test -p 1 -timeout 10m $(TIMED_PACKAGES)

# Runs each fuzz target for FUZZ_TIME.
fuzz:
	git grep -o '^func Fuzz[A-Za-z0-9]*' -- '*_test.go' | { status=0; while IFS=': ' read -r file _ name; do \
		go test "./$${file%/*}" -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) || status=1; \
	done; exit $$status; }

lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run ./...

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Writes one archive of a static binary for each platform, and their checksums, to dist/.
release:
	rm -rf dist
	set -e; for platform in $(RELEASE_PLATFORMS); do \
		name=floorguard-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			go build -buildvcs=true -trimpath -ldflags '-s -w' -o dist/$$name/floorguard ./cmd/floorguard; \
		cp -R LICENSE README.md deploy docs scenarios dist/$$name; \
		find dist/$$name -name '*.go' -delete; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
