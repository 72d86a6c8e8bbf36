package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestExportOfALostPeriodFails(t *testing.T) {
	getTime := func(seconds int) protocol.Time { return protocol.Window(1_800_000_000 + seconds).Start() }
	history, data := audittest.NewHistory(1, 1, 1), t.TempDir()
	history.AppendChange(&catalog.Change{Time: getTime(200), Restore: catalog.Restore{
		Epoch: 1, LostAfter: getTime(100), ResumedAt: getTime(200), Loss: catalog.LossAcknowledged,
	}})
	history.Shards[0].AppendEntry(getTime(500), &record.LearnerMode{})
	history.RenewLeases()
	history.Write(t, data, 8<<10)
	runExport := func(flags string) (string, error) {
		var messages bytes.Buffer
		root := NewRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(&messages)
		root.SetArgs(append(strings.Fields("audit export --tenant tenant-1 "+flags), "--data-dir", data))
		err := root.ExecuteContext(t.Context())
		return messages.String(), err
	}
	var records bytes.Buffer
	root := NewRootCommand()
	root.SetOut(&records)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"audit", "export", "--data-dir", data})
	require.NoError(t, root.ExecuteContext(t.Context()))
	restoreCursor := gjson.Get(records.String(), `..#(type=="restore").cursor`).Str
	const expected = "a restore may have lost records"
	for _, flags := range []string{"--from 1800000110 --to 1800000120", "--to 1800000120",
		"--after 1@1.0:0:1 --to 1800000300"} {
		_, err := runExport(flags)
		require.ErrorContains(t, err, expected, flags)
	}
	for _, flags := range []string{"--to 1800000090", "--from 1800000210", "--after " + restoreCursor} {
		messages, err := runExport(flags)
		require.NoError(t, err, flags)
		require.Empty(t, messages, flags)
	}
	for _, flags := range []string{"", "--from 1800000110", "--after 1@1.0:0:1"} {
		messages, err := runExport(flags)
		require.NoError(t, err, flags)
		require.Contains(t, messages, expected, flags)
	}
}
