package ledgerstate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenSnapshot(t *testing.T) {
	golden.CheckBytes(t, "Snapshot", func(sample golden.Sample) []byte {
		var snapshot, decoded Snapshot
		var unsettled Unsettled
		sample.Fill(&snapshot)
		sample.Fill(&unsettled)
		snapshot.unsettled = unsettledList{}
		snapshot.unsettled.pushBack(&unsettled)
		encoded := snapshot.Encode()
		require.NoError(t, codec.Decode(encoded, &decoded))
		require.Equal(t, encoded, decoded.Encode())
		return encoded
	})
	golden.Check(t, "Handover", golden.New[Handover])
}

func TestNewerSnapshotIsRefusedAsSuch(t *testing.T) {
	encoded := (&Snapshot{Position: Position{ClusterVersion: codec.NewestClusterVersion}}).Encode()
	encoded[0]++
	_, err := Restore(encoded)
	assert.Equal(t, &codec.TooOldError{Required: codec.NewestClusterVersion + 1}, err)
}
