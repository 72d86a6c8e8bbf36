package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	const expected = "a restore may have lost records"
	for _, flags := range []string{"--from 1800000110 --to 1800000120", "--from 1800000110", "--to 1800000120"} {
		_, err := runExport(flags)
		require.ErrorContains(t, err, expected, flags)
	}
	for _, flags := range []string{"--to 1800000090", "--from 1800000210"} {
		messages, err := runExport(flags)
		require.NoError(t, err, flags)
		require.Empty(t, messages, flags)
	}
	messages, err := runExport("")
	require.NoError(t, err)
	require.Contains(t, messages, expected)
}
