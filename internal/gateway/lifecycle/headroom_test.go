package lifecycle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The processor time of a request in coreModel.
const refusalCost, serviceCost = 12 * time.Microsecond, 60 * time.Microsecond

type modelArrival struct {
	tenant protocol.TenantID
	time   time.Duration
}

// coreModel is a gateway on one core, which reads the requests of all tenants in the order of their arrival.
type coreModel struct {
	*harness
	random *rand.Rand
	queue  []modelArrival
	// share is the part of the core that the gateway gets, and credit its unused time.
	share  float64
	credit time.Duration
}

type modelResult struct {
	servedRPS, shedRPS map[protocol.TenantID]float64
	maxContractWait    time.Duration
}

func newCoreModel(t *testing.T) *coreModel {
	h := newHarness(t, 1, RouteAuto)
	h.admission.headroom.targetDelay = 300 * time.Millisecond / deadlineDivisor
	return &coreModel{harness: h, random: rand.New(rand.NewPCG(1, 2)), share: 1}
}

// run offers the rates of the contract, the heavy tenant and the light one.
func (c *coreModel) run(duration time.Duration, rates ...float64) modelResult {
	result := modelResult{servedRPS: map[protocol.TenantID]float64{}, shedRPS: map[protocol.TenantID]float64{}}
	for range duration / time.Millisecond {
		first := len(c.queue)
		for index, rate := range rates {
			for range int(rate/1000 + c.random.Float64()) {
				c.queue = append(c.queue, modelArrival{protocol.TenantID(index + 1), c.time})
			}
		}
		added := c.queue[first:]
		c.random.Shuffle(len(added), func(a, b int) { added[a], added[b] = added[b], added[a] })
		c.runFor(time.Millisecond)
		c.credit = min(c.credit, 0) + time.Duration(c.share*float64(time.Millisecond))
		for ; c.credit > 0 && len(c.queue) > 0; c.queue = c.queue[1:] {
			next := c.queue[0]
			counts, cost := result.servedRPS, serviceCost
			if c.ScreenHead(c.time, newUnkeyedRequest(next.tenant), Head{Age: c.time - next.time}) {
				counts, cost = result.shedRPS, refusalCost
			}
			counts[next.tenant] += 1 / duration.Seconds()
			c.credit -= cost
			if next.tenant == assuredTenant {
				result.maxContractWait = max(result.maxContractWait, c.time-next.time)
			}
		}
	}
	return result
}

func TestFloodGetsTheRoomThatContractsAndLightTenantsLeave(t *testing.T) {
	for _, test := range []struct{ share, floodRPS float64 }{{1, 15_000}, {1, 50_000}, {0.5, 15_000}} {
		const contractRPS, lightRPS = 3000, 200
		c := newCoreModel(t)
		require.Empty(t, c.run(time.Second, contractRPS, 3000, lightRPS).shedRPS)

		c.share = test.share
		onset := c.run(time.Second, contractRPS, test.floodRPS, lightRPS)
		steady := c.run(3*time.Second, contractRPS, test.floodRPS, lightRPS)
		require.Zero(t, onset.shedRPS[assuredTenant]+steady.shedRPS[assuredTenant])
		require.Less(t, onset.maxContractWait, 2*c.admission.headroom.targetDelay)
		require.Less(t, steady.maxContractWait, c.admission.headroom.targetDelay)
		require.Greater(t, steady.servedRPS[lightTenant], 0.95*lightRPS)
		spareSeconds := test.share - (contractRPS+lightRPS)*serviceCost.Seconds() - test.floodRPS*refusalCost.Seconds()
		require.Greater(t, steady.servedRPS[bestEffortTenant], 0.9*spareSeconds/(serviceCost-refusalCost).Seconds())

		c.share = 1
		c.run(time.Second, contractRPS, 10_000, lightRPS)
		require.Empty(t, c.run(time.Second, contractRPS, 10_000, lightRPS).shedRPS, "the limit outlasts the overload")
	}
}

func TestFloodBeyondTheRefusalRateLeavesOtherTenantsSomeWork(t *testing.T) {
	c := newCoreModel(t)
	c.run(time.Second, 0, 100_000, 200)
	result := c.run(time.Second, 0, 100_000, 200)
	require.Zero(t, result.shedRPS[lightTenant])
	require.Greater(t, result.servedRPS[bestEffortTenant], 1000.0)
}

func TestStallOfALightlyLoadedGatewayShedsNothing(t *testing.T) {
	c := newCoreModel(t)
	c.run(time.Second, 50, 50)
	c.share = 0
	c.run(100*time.Millisecond, 50, 50)
	c.share = 1
	require.Empty(t, c.run(time.Second, 50, 50).shedRPS)
}

func TestStallsOfAHalfLoadedGatewayShedNothing(t *testing.T) {
	c := newCoreModel(t)
	c.config.MeasureContention = func() bool { return true }
	c.run(2*time.Second, 4000, 4000, 200)
	for range 10 {
		c.share = 0
		c.run(40*time.Millisecond, 4000, 4000, 200)
		c.share = 1
		require.Empty(t, c.run(300*time.Millisecond, 4000, 4000, 200).shedRPS)
	}
	for _, batch := range c.batches {
		require.Zero(t, batch.Pressure, "its neighbors would shed")
	}
}

func TestHeadIsShedOnlyIfItCannotBeInFloor(t *testing.T) {
	h := newHarness(t, 1, RouteAuto)
	h.runFor(h.clock.Now(h.time).Window().Start().Add(1100 * time.Millisecond).Sub(h.clock.Now(h.time)))
	isShed := func(tenant protocol.TenantID, head Head) bool {
		h.SetOutputDelay(time.Second)
		h.runFor(limitStepInterval)
		for range minWorkLimit + 1 {
			h.admission.headroom.take(tenant, 0)
		}
		return h.ScreenHead(h.time, newRequest(tenant), head)
	}
	require.True(t, isShed(bestEffortTenant, Head{}))
	require.False(t, isShed(assuredTenant, Head{BodyBytes: 1000}))
	require.True(t, isShed(assuredTenant, Head{BodyBytes: 1001}))

	window := h.clock.Now(h.time).Window()
	h.admission.shedHints[poolKey{assuredTenant, 1}] = shedHint{
		floorFull:    true,
		window:       window,
		plansVersion: h.catalog.PlansVersion,
	}
	require.True(t, isShed(assuredTenant, Head{}))
	require.False(t, isShed(assuredTenant, Head{Age: 500 * time.Millisecond}), "it arrived in the previous window")

	h.admission.unheldKeys.add([]protocol.RequestKey{newRequest(bestEffortTenant).getKey()}, h.now)
	require.False(t, isShed(bestEffortTenant, Head{}), "its ticket fails without this retry")

	h.catalogFrozen = true
	h.runFor(2 * time.Second)
	require.False(t, isShed(lightTenant, Head{}), "the catalog may lack its contract")
}

func TestOnlyAContendedGatewaySharesItsPressure(t *testing.T) {
	for _, isContended := range []bool{false, true} {
		c := newCoreModel(t)
		c.config.MeasureContention = func() bool { return isContended }
		c.run(time.Second, 20_000)
		require.Equal(t, isContended, c.getLastBatch().Pressure > protocol.PressureScale)
	}
}

func TestPressureOfANeighborShedsUntilItEnds(t *testing.T) {
	c := newCoreModel(t)
	c.run(time.Second, 500, 2000)
	var shedRPS []float64
	for range 50 {
		reply := *c.headers[0]
		c.headers[0].Sequence++
		reply.HostPressure = 2 * protocol.PressureScale
		c.HandleReply(c.time, &reply)
		shedRPS = append(shedRPS, c.run(10*time.Millisecond, 500, 2000).shedRPS[bestEffortTenant])
	}
	require.Greater(t, slices.Min(shedRPS[25:]), 1500.0)
	c.run(time.Second, 500, 2000)
	require.Empty(t, c.run(time.Second, 500, 2000).shedRPS)
}

func TestWaitingHandshakesShedBestEffortRequestsUntilTheyEnd(t *testing.T) {
	c := newCoreModel(t)
	require.Empty(t, c.run(time.Second, 500, 2000).shedRPS)
	c.SetHandshakeDelay(100 * time.Millisecond)
	c.config.MeasureContention = func() bool { return true }
	result := c.run(500*time.Millisecond, 500, 2000)
	require.Zero(t, result.servedRPS[bestEffortTenant])
	require.Zero(t, result.shedRPS[assuredTenant])
	require.Greater(t, c.getLastBatch().Pressure, protocol.Pressure(protocol.PressureScale))
	c.SetHandshakeDelay(0)
	c.run(time.Second, 500, 2000)
	require.Empty(t, c.run(time.Second, 500, 2000).shedRPS)
}
