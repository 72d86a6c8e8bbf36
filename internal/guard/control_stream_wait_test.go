package guard

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestShortSilencesOfAHopEndNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastActiveSample = 100
		sampleCount := 0
		waitForReplacedHop(t.Context(), func() bool {
			sampleCount++
			return sampleCount > lastActiveSample || sampleCount%5 != 0
		})
		require.Equal(t, lastActiveSample+replacedHopSampleCount, sampleCount)
	})
}
