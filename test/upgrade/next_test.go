package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test build prints these lines once it writes a frame, or a shard's entry, in its own cluster version.
const (
	nextFrameMessage = "next version: frame"
	nextEntryMessage = "next version: entry"
)

// sourceEdit inserts text after the only match of anchor in a file under internal/.
type sourceEdit struct{ path, anchor, text string }

// nextVersionEdits add a cluster version as a release would. Each of its frames, entries and snapshots has other bytes,
// so that a reader of the wrong layout fails, and its ledger has another rule.
var nextVersionEdits = []sourceEdit{
	{"net/codec/clusterversion.go", `NewestClusterVersion ClusterVersion = \d+`, ` + 1

// NextMarker codes a field that only the next version has, and reports whether it wrote one.
func NextMarker(c *Coder) bool {
	const expected = 0x0123456789abcdef
	if marker := uint64(expected); c.GetClusterVersion() == NewestClusterVersion {
		if Fixed64(c, &marker); marker != expected {
			c.Fail()
		}
		return !c.IsDecoding()
	}
	return false
}

var printedMessages sync.Map

// PrintOnce writes message to the log.
func PrintOnce(message string) {
	if _, isPrinted := printedMessages.LoadOrStore(message, nil); !isPrinted {
		println(message)
	}
}`},
	{"net/codec/clusterversion.go", `^package codec`, "\nimport \"sync\""},
	{"net/codec/clusterversion.go", `func BeginMessage\(c \*Coder\) \{`, `
	defer func() {
		if NextMarker(c) {
			PrintOnce("` + nextFrameMessage + `")
		}
	}()`},
	{"net/protocol/session.go", `func \(a \*Attempt\) Code\(c \*codec.Coder\) \{`, "\ncodec.NextMarker(c)"},
	// An Outcome is a part of frames, entries, snapshots and the request ID archive.
	{"net/protocol/types.go", `func \(o \*Outcome\) Code\(c \*codec.Coder\) \{`, "\ncodec.NextMarker(c)"},
	{"storage/catalog/catalog.go", `codec.BeginFormat\(.*`, "\ncodec.NextMarker(c)"},
	{"storage/record/entry.go", `codec.BeginFormat\(.*`, `
	if codec.NextMarker(c) {
		codec.PrintOnce("` + nextEntryMessage + `")
	}`},
	{"storage/ledgerstate/state.go", `type Position struct \{`, "\nNextEntryCount uint64"},
	{"storage/ledgerstate/snapshot.go", `codec.BeginFormat\(.*`,
		"\ncodec.OptionalUint(c, c.GetClusterVersion() == codec.NewestClusterVersion, &s.NextEntryCount)"},
	{"trusted/ledger/ledger.go", `l.ClusterVersion = .*`, "\nl.NextEntryCount += uint64(l.ClusterVersion)"},
}

// buildNextRelease returns the path of a floorguard binary with nextVersionEdits. It changes no source file.
func buildNextRelease(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, edit := range nextVersionEdits {
		original, err := filepath.Abs(filepath.Join("..", "..", "internal", edit.path))
		require.NoError(t, err)
		path := original
		if replacements[original] != "" {
			path = replacements[original]
		}
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		matches := regexp.MustCompile(edit.anchor).FindAllIndex(source, -1)
		require.Len(t, matches, 1, "matches of %s in %s", edit.anchor, edit.path)
		end := matches[0][1]
		replacements[original] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		edited := string(source[:end]) + edit.text + string(source[end:])
		require.NoError(t, os.WriteFile(replacements[original], []byte(edited), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "floorguard")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-buildvcs=false",
		"-gcflags", "-dwarf=false", "-ldflags", "-s -w", "-o", executable, "../../cmd/floorguard").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}
