package results_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestInFloorRequestRunsBesideItsTenantsUnfetchedResults(t *testing.T) {
	c := startCluster(t, 1, 5, "--max-unfetched-bytes=16000000")
	for index := range 20 {
		c.submitAsync(newEmbeddings(assured, fmt.Sprint(index), 100))
		for _, request := range []call{
			newEmbeddings(assured, "", 1), newEmbeddings(assured, fmt.Sprint("keyed-", index), 1), newStream(second, "", 16),
		} {
			response := c.send(request, nil)
			require.Equal(t, http.StatusOK, response.status, response)
		}
	}
}

func TestAsyncInFloorRequestRunsBesideItsTenantsUnfetchedResults(t *testing.T) {
	knownbug.ExpectFailure(t, "result_storage_full", func(t *testing.T) {
		c := startCluster(t, 1, 5, "--max-unfetched-bytes=16000000")
		for index := range 20 {
			c.submitAsync(newEmbeddings(assured, fmt.Sprint(index), 100))
		}
		lookup := c.send(newLookup(first, assured, "19"), nil)
		require.True(t, lookup.get("response").Exists(), lookup.String())
	})
}

func TestGatewayThatCannotReceiveUsesNoFloor(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "if 400 requests fit in one window", func(t *testing.T) {
		const floor, lostCount = 400, 20
		c := startCluster(t, 1, 5)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		c.cutOff(first, "guard-1")
		var assuredCount atomic.Int32
		runAll(lostCount+floor, func(index int) {
			request := newEmbeddings(assured, "", 1)
			if index >= lostCount {
				request.gateway = second
				time.Sleep(100 * time.Millisecond) // The first gateway's requests precede these.
			}
			if response := c.send(request, nil); response.header.Get("Floorguard-Class") == "assured" {
				assuredCount.Add(1)
			}
		})
		require.GreaterOrEqual(t, int(assuredCount.Load()), floor, "assured admissions that clients saw")
	})
}
