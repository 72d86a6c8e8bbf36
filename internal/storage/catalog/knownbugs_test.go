package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestResultIsFoundAfterManyRegistrationsInALongOutage(t *testing.T) {
	const reason = "the catalog forgets a registration whose results can still be retained"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		worker := catalog.Worker{ID: 1, Registration: protocol.Registration{ResultRetention: time.Minute}}
		for index := range 9 {
			successor := catalog.Worker{ID: worker.ID + 1, Registration: worker.Registration}
			successor.Succeed(&worker, time.Duration(index)*time.Minute)
			worker = successor
		}
		state := catalog.Catalog{Workers: []catalog.Worker{worker}}
		require.NotNil(t, state.FindWorkerOrSuccessor(2))
		require.NotNil(t, state.FindWorkerOrSuccessor(1), reason)
	})
}
