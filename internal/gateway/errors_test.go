package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestKeyThatIsShedWithoutALookupIsToldThatItMayHaveRun(t *testing.T) {
	x := &exchange{charge: charge{gateway: new(gateway)}}
	x.gateway.view.Store(&view{catalog: new(catalog.Catalog)})
	x.Attempt.RequestID, x.EndReason = []byte("key"), lifecycle.EndShed
	failure := x.refineRefusal(x.findFailure())
	require.Equal(t, http.StatusTooManyRequests, failure.status)
	require.Equal(t, "overloaded", failure.code)
	require.Contains(t, failure.message, "may have run")

	x.Attempt.GeneratedID = true
	require.Same(t, errOverloaded, x.refineRefusal(x.findFailure()))
}
