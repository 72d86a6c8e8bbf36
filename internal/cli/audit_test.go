package cli

import (
	"bytes"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
)

func TestRecordCommandsReadDataDirectoryAndArchive(t *testing.T) {
	history := audittest.NewHistory(1, 2, 2, 10)
	data := t.TempDir()
	archive := filepath.Join(t.TempDir(), "archive")
	history.AppendLoad(
		t,
		audittest.Load{
			Duration:          3 * time.Second,
			EntryInterval:     20 * time.Millisecond,
			RequestsPerEntry:  2,
			Gateways:          1,
			GenerationEntries: 100,
		},
	)
	history.RenewLeases()
	history.Write(t, data, 8<<10)
	execute := func(line string) (string, error) {
		var output bytes.Buffer
		root := NewRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs(append(strings.Fields(strings.ReplaceAll(line, "ARCHIVE", archive)), "--data-dir", data))
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	getOutput := func(line string) string {
		output, err := execute(line)
		require.NoError(t, err, line)
		return output
	}

	usage := getOutput("usage --json")
	require.Positive(t, gjson.Get(usage, "tenants.0.billed_requests").Int())
	require.Equal(t, gjson.Get(usage, "tenants").Raw, gjson.Get(getOutput("audit replay --json"), "tenants").Raw)
	require.Contains(
		t,
		getOutput("report --csv --from 1800000001 --to 2027-01-15T08:00:02Z"),
		"\ntenant-1,sim,2027-01-15T08:00:01Z,10,10,",
	)
	require.Equal(t, "admit", gjson.Get(getOutput("audit export --tenant tenant-2 --from 2027-01-15T08:00"), "type").Str)

	for _, command := range []string{"audit export", "report", "report --csv"} {
		_, err := execute(command + " --from 1800000001 --to 1800000010")
		require.ErrorContains(t, err, "before --to 2027-01-15T08:00:10Z", command)
	}
	require.Equal(t, "false", gjson.Get(getOutput("report --json --to 1800000010"), "final").Raw)

	require.Equal(t, "archived 2 segments\n", getOutput("audit archive --to ARCHIVE"))
	require.Equal(t, "deleted 2 segments\n", getOutput("audit prune --archive ARCHIVE"))
	require.Equal(t, usage, getOutput("usage --json --archive ARCHIVE"))
	require.Equal(t, usage, getOutput("usage --json"))
	require.Equal(t, int64(1), gjson.Get(getOutput("usage --json --by key"), "tenants.0.rows.0.key_id").Int())
	require.Contains(
		t,
		getOutput("report --sla --csv --archive ARCHIVE --to 1800000002"),
		"\ntenant-1,sim,2027-01,1.000000,",
	)
	require.Contains(t, getOutput("audit verify --archive ARCHIVE"), "shard-0")

	for line, expected := range map[string]string{"usage --to 1800000001": "--archive", "usage --by day": "--by is",
		"usage --from 2027": "expected a UTC time", "report --json --csv": "csv"} {
		_, err := execute(line)
		require.ErrorContains(t, err, expected)
	}
}
