package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newTestLimits() *workerLimits {
	return &workerLimits{
		pki.Limits{WorkerNames: []string{"a", "b-*"}, Models: []string{"sim"}}, map[protocol.Incarnation]bool{},
	}
}

func TestEveryRegistrationMustBeWithinTheLimits(t *testing.T) {
	check := func(name, model string) error {
		return newTestLimits().checkFrame(
			protocol.FrameHeartbeats, codec.Append(nil, &protocol.Heartbeats{Workers: []protocol.Heartbeat{
				{Incarnation: 1},
				{Register: true, Registration: protocol.Registration{Name: "a", Model: "sim"}},
				{Register: true, Registration: protocol.Registration{Name: name, Model: model}},
			}}), func() (*catalog.Catalog, bool) { return new(catalog.Catalog), true })
	}
	require.NoError(t, check("b-1", "sim"))
	require.ErrorContains(t, check("a-1", "sim"), "only the worker names")
	require.ErrorContains(t, check("b-1", "other"), "only the models")
}

func TestEveryRenewalMustBeWithinTheLimits(t *testing.T) {
	permitted := protocol.Registration{Name: "a", Model: "sim"}
	current := new(catalog.Catalog).Apply(&catalog.Change{Workers: []catalog.Worker{
		{ID: 1, Incarnation: 1, Registration: permitted},
		{ID: 2, Incarnation: 2, Registration: protocol.Registration{Name: "b-1", Model: "other"}},
	}})
	limits := newTestLimits()
	check := func(heartbeat protocol.Heartbeat, isFresh bool) error {
		return limits.checkFrame(protocol.FrameHeartbeats,
			codec.Append(nil, &protocol.Heartbeats{Workers: []protocol.Heartbeat{heartbeat}}),
			func() (*catalog.Catalog, bool) { return current, isFresh })
	}
	require.NoError(t, check(protocol.Heartbeat{Incarnation: 1}, false))
	require.ErrorContains(t, check(protocol.Heartbeat{Incarnation: 2}, true), "only the models")
	require.ErrorContains(t, check(protocol.Heartbeat{Incarnation: 2, Register: true, Registration: permitted}, true),
		"only the models")
	require.NoError(t, check(protocol.Heartbeat{Incarnation: 3}, true))
	require.ErrorIs(t, check(protocol.Heartbeat{Incarnation: 3}, false), errUncheckedWorker)
}
