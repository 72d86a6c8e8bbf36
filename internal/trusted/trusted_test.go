// Package trusted_test limits the size and the imports of the rules.
package trusted_test

import (
	"bytes"
	"go/build"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxLineCount keeps the rules readable in one sitting. It counts comments and blank lines too.
const maxLineCount = 1500

// allowedImports have no scheduling, no learning and no I/O. The rules use no goroutine, clock or random number.
var allowedImports = []string{
	"cmp", "errors", "fmt", "math", "slices", "time",
	"net/protocol", "storage/catalog", "storage/ledgerstate", "storage/record", "storage/requestid", "trusted/ledger",
}

func TestRulesStaySmallAndImportOnlyData(t *testing.T) {
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	lineCount := 0
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		rules, err := build.ImportDir(entry.Name(), 0)
		require.NoError(t, err)
		for _, path := range rules.Imports {
			assert.Contains(
				t,
				allowedImports,
				strings.TrimPrefix(path, "github.com/floorguard/floorguard/internal/"),
				rules.Name,
			)
		}
		for _, name := range rules.GoFiles {
			source, err := os.ReadFile(filepath.Join(rules.Dir, name))
			require.NoError(t, err)
			assert.NotRegexp(t, `\tgo |time\.(Now|Since|Until|Sleep|After|New|Tick)|Prefetch`, string(source), name)
			lineCount += bytes.Count(source, []byte("\n"))
		}
	}
	t.Logf("%d lines", lineCount)
	assert.Positive(t, lineCount)
	assert.LessOrEqual(t, lineCount, maxLineCount)
}

func TestStateMachinesImportNoSchedulerLearnerOrIO(t *testing.T) {
	for _, directory := range []string{"../storage/catalog", "../storage/ledgerstate", "../storage/record", "../guard/control"} {
		imported, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		for _, path := range imported.Imports {
			assert.NotRegexp(t, `^(os|net|sync|math/rand/v2)$|learner|dispatch`, path, directory)
		}
	}
}
