package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestImportedFileOfAnotherClusterServesNoResult(t *testing.T) {
	const reason = "both clusters served the file's result"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, path := writeLegacyFile(t)
		servedCount := 0
		for _, clusterID := range []string{"first", "second"} {
			config := newClusterConfig(t, t.TempDir(), clusterID, "owner")
			config.ImportedResults = path
			if readOutput(openAgent(t, config)).Kind == protocol.ChunkRead {
				servedCount++
			}
		}
		require.Less(t, servedCount, 2, reason)
	})
}
