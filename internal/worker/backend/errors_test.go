package backend

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The key that a server refuses is the worker's, so the tenant must not be told that its own is wrong.
func TestRefusedWorkerKeyIsNoTenantError(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusUnauthorized)
	}, nil), 1, 0)
	result, _ := f.runChat(`{}`)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.Zero(t, result.Outcome.BackendStatus)
}
