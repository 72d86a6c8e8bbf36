package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	listedTestPattern   = regexp.MustCompile("`(Test\\w+)`")
	functionNamePattern = regexp.MustCompile(`^\w*`)
	// thirdPartyLimitPages list the expected failures that a model server or a proxy causes.
	thirdPartyLimitPages = []string{"docs/model-servers.md", "docs/deployment.md"}
)

func TestReadmeListsExactlyTheMarkedTests(t *testing.T) {
	repository := os.DirFS("../../..")
	marked := map[string]bool{}
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			if strings.Contains(function, "\tknownbug.Expect") {
				marked[functionNamePattern.FindString(function)] = true
			}
		}
		return err
	}))

	readme, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	_, section, isFound := strings.Cut(string(readme), "\n## Known issues\n")
	require.True(t, isFound, "README.md has no section Known issues")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, path := range thirdPartyLimitPages {
		page, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		section += string(page)
	}
	listed := map[string]bool{}
	for _, match := range listedTestPattern.FindAllStringSubmatch(section, -1) {
		listed[match[1]] = true
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(marked)), slices.Collect(maps.Keys(listed)),
		"list A has the marked tests, and list B those in README.md and in %v", thirdPartyLimitPages)
}
