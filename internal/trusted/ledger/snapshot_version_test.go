package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// version3Snapshot and the two below are the ledgers of TestReleasedSnapshotsRestore, as 0.3.1 encodes them.
const version3Snapshot = "" +
	"0380a0d5c0e2a0b20680a9cfc1e2a0b2060100010000000100010101090000640009010100000001e6c632b61e964e1f5af168340000" +
	"00000000000080a0d5c0e2a0b20600010000000000000000000000000000010008010101c0f680b40d01010000000000000000000000" +
	"0000000000000000000000000000000000000001010000000000000080a0d5c0e2a0b2060000000001000100000000000000"

const multibyteSnapshot = "" +
	"0480a0d5c0e2a0b20680a9cfc1e2a0b2060100010000000100010101090000640009010100000001e6c632b61e964e1f5af168340000" +
	"00000000000080a0d5c0e2a0b2060001000000000000000000000080808080700000010000010101c0f680b40d010100000000000000" +
	"000000000000000000000000000000000000000000000001010000000000000080a0d5c0e2a0b2060000000000010001000000000000" +
	"00"

const finalFlagSnapshot = "" +
	"0480a0d5c0e2a0b20680a9cfc1e2a0b20600000100000001000101010900006400090001010100000000000000000000000000000000" +
	"000000000000000000000000000000000001010000000000000080a0d5c0e2a0b2060000c0f680b40d000100000000000000"

func TestReleasedSnapshotsRestore(t *testing.T) {
	decision := newDecision(newLedger(t, 9, 9), "a", protocol.CodeNone, protocol.Assured)
	multibyteDecision := *decision
	multibyteDecision.Attempt.Size.MultibyteTokens = 7
	counts := &record.Counts{Counts: protocol.Counts{From: start.Window(), Through: start.Window(), Final: true}}
	for snapshot, records := range map[string][]record.Record{
		version3Snapshot:  {decision, &record.Cancel{Ticket: 1}},
		multibyteSnapshot: {&multibyteDecision},
		finalFlagSnapshot: {counts},
	} {
		state := newLedger(t, 9, 9)
		for _, next := range records {
			require.NoError(t, state.Apply(next))
		}
		expected := state.Snapshot().Encode()
		require.EqualValues(t, 5, expected[0])
		stored, err := hex.DecodeString(snapshot)
		require.NoError(t, err)
		for _, encoded := range [][]byte{stored, expected} {
			restored, err := ledger.Restore(encoded)
			require.NoError(t, err)
			require.Equal(t, expected, restored.Snapshot().Encode())
		}
	}
}
