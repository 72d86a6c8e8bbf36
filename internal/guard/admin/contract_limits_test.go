package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestApplyRefusesContractsThatCannotBeHonoured(t *testing.T) {
	gateways := []guard.GatewayContact{{Name: "gateway-1", IsConnected: true}}
	gateways[0].Memory = protocol.InFloorMemory{TenantBytes: 256 << 20, PoolBytes: 2 << 30}
	state := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{}},
		Models:   []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 100_000}},
	})
	apply := func(requestTimeout time.Duration, contract config.Contract) error {
		contract.Model = "sim"
		var body ApplyRequest
		body.Settings.RequestTimeout = requestTimeout
		body.Tenants = []config.Tenant{{Name: "acme", Contracts: []config.Contract{contract}}}
		command, err := buildApplyCommand(body, gateways)
		require.NoError(t, err)
		after, err := control.Preview(state, protocol.Time(1_800_000_000*1e6), command)
		if err == nil {
			state = after
		}
		return err
	}
	large := config.Contract{FloorRPS: 40, DeadlineMS: 15_000, MaxRequestBytes: 2 << 20}
	require.NoError(t, apply(0, large))
	require.ErrorContains(t, apply(10*time.Second, large), "deadline_ms 15000 exceeds request_timeout (10s)")
	require.ErrorContains(t, apply(0, config.Contract{FloorRPS: 1, DeadlineMS: 3_600_000}), "exceeds request_timeout")
	require.ErrorContains(
		t,
		apply(0, config.Contract{FloorRPS: 1, DeadlineMS: 1, MaxRequestBytes: 33 << 20}),
		"largest body",
	)

	large.FloorRPS = 400
	require.NoError(t, apply(0, large), "a body counts only until its start")
	large.FloorRPS = 800
	require.ErrorContains(t, apply(0, large), "can take 3400 MiB on one gateway, and gateway-1 has 2304 MiB")
	large.FloorBytesPerSecond = 500 << 20
	require.NoError(t, apply(0, large))
	require.NoError(t, apply(0, config.Contract{FloorRPS: 27_000, DeadlineMS: 300}), "the default size")
	gateways[0].Memory.PoolBytes = 0
	require.Empty(t, listMemoryShortages(state, gateways))
	require.ErrorContains(t, apply(0, config.Contract{FloorRPS: 27_000, DeadlineMS: 3000}), "can take 338 MiB")
}
