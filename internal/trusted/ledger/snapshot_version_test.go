package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// version3Snapshot is the ledger of TestSnapshotVersion3KeepsItsEncoding, as encoded before version 4 existed.
const version3Snapshot = "" +
	"0380a0d5c0e2a0b20680a9cfc1e2a0b2060100010000000100010101090000640009010100000001e6c632b61e964e1f5af168340000" +
	"00000000000080a0d5c0e2a0b20600010000000000000000000000000000010008010101c0f680b40d01010000000000000000000000" +
	"0000000000000000000000000000000000000001010000000000000080a0d5c0e2a0b2060000000001000100000000000000"

func TestSnapshotVersion3KeepsItsEncoding(t *testing.T) {
	state := newLedger(t, 9, 9)
	require.NoError(t, state.Apply(newDecision(state, "a", protocol.CodeNone, protocol.Assured)))
	require.NoError(t, state.Apply(&record.Cancel{Ticket: 1}))
	require.Equal(t, version3Snapshot, hex.EncodeToString(state.Snapshot().Encode()))
	restored, err := ledger.Restore(state.Snapshot().Encode())
	require.NoError(t, err)
	require.Equal(t, version3Snapshot, hex.EncodeToString(restored.Snapshot().Encode()))
}

func TestFinalFlagAndMultibyteTokensNeedSnapshotVersion4(t *testing.T) {
	decision := newDecision(newLedger(t, 9, 9), "a", protocol.CodeNone, protocol.Assured)
	decision.Attempt.Size.MultibyteTokens = 7
	counts := &record.Counts{Counts: protocol.Counts{From: start.Window(), Through: start.Window(), Final: true}}
	for _, next := range []record.Record{decision, counts} {
		state := newLedger(t, 9, 9)
		require.NoError(t, state.Apply(next))
		encoded := state.Snapshot().Encode()
		require.EqualValues(t, 4, encoded[0])
		restored, err := ledger.Restore(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, restored.Snapshot().Encode())
	}
}
