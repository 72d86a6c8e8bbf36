package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestEveryRegistrationMustBeWithinTheLimits(t *testing.T) {
	check := func(name, model string) error {
		return checkWorkerLimits(pki.Limits{WorkerNames: []string{"a", "b-*"}, Models: []string{"sim"}},
			protocol.FrameHeartbeats, codec.Append(nil, &protocol.Heartbeats{Workers: []protocol.Heartbeat{
				{Incarnation: 1},
				{Register: true, Registration: protocol.Registration{Name: "a", Model: "sim"}},
				{Register: true, Registration: protocol.Registration{Name: name, Model: model}},
			}}))
	}
	require.NoError(t, check("b-1", "sim"))
	require.ErrorContains(t, check("a-1", "sim"), "only the worker names")
	require.ErrorContains(t, check("b-1", "other"), "only the models")
}
