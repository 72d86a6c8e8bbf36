package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func TestSkippedDecisionsSurviveASnapshotAndAClone(t *testing.T) {
	original := ledger.New()
	original.LastDecision = 10
	original.Begin(record.Header{LastDecision: 10})
	original.Begin(record.Header{LastDecision: 1000})
	original.LastDecision = 1005
	original.Begin(record.Header{LastDecision: 2000})
	restored, err := ledger.Restore(original.Snapshot().Encode())
	require.NoError(t, err)
	expected := map[protocol.DecisionID]bool{10: false, 11: true, 1000: true, 1001: false, 1006: true, 2001: false}
	for _, copied := range []*ledger.Ledger{original, restored, original.Clone()} {
		for id, isSkipped := range expected {
			require.Equal(t, isSkipped, copied.IsSkipped(id), "decision %d", id)
		}
	}
}
