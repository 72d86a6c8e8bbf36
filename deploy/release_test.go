package deploy_test

import (
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codePattern = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	linkPattern = regexp.MustCompile(`\]\(([^)\s]+)\)`)
)

func TestReleaseArchiveHasEveryLinkedFile(t *testing.T) {
	root := t.TempDir()
	output, err := exec.Command("make", "-C", "..", "release-files", "RELEASE_DIRECTORY="+root).CombinedOutput()
	require.NoError(t, err, string(output))
	for _, name := range []string{"README.md", "CHANGELOG.md", "api/openapi.yaml", "api/learner/v1/learner.proto"} {
		require.FileExists(t, filepath.Join(root, name))
	}
	for _, name := range []string{"internal", "journal", "deploy/deploy.go"} {
		_, err := os.Stat(filepath.Join(root, name))
		require.ErrorIs(t, err, fs.ErrNotExist, "users do not need %s", name)
	}
	linkCount := 0
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range linkPattern.FindAllSubmatch(codePattern.ReplaceAll(readFile(t, path), nil), -1) {
			link, err := url.Parse(string(match[1]))
			require.NoError(t, err, path)
			if !link.IsAbs() {
				linkCount++
				_, err := os.Stat(filepath.Join(filepath.Dir(path), link.Path))
				assert.NoError(t, err, "%s links to %s", path, link)
			}
		}
		return nil
	}))
	require.NotZero(t, linkCount)
}
