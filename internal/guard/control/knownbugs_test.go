package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestBulkCreationOfTenantsSucceedsJustAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, "only 2 tenant IDs", func(t *testing.T) {
		c := newFullCluster(t, 0)
		c.resumeWithAllReports(c.catalog, c.now)
		require.NoError(t, c.step(control.ApplyTenants(buildTenantSpecs(400), false)))
	})
}
