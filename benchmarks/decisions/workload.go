package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	modelName = "decisions"
	// floorShare is a floor as a share of its tenant's rate, so that nearly every window reaches the floor.
	floorShare = 0.8
	// maxDefaultFloorRate gives floors of about 100,000 requests/s, which one shard can decide.
	maxDefaultFloorRate = 200_000
	// replayShare is the share of attempts that repeat the request ID of a completed request.
	replayShare = 0.001
)

// workload holds precomputed distributions, so that drawing a request costs little.
type workload struct {
	tenants      []config.Tenant
	floors       []uint32 // of the assured tenants, which come first
	tenantTable  []uint16 // tenant indexes, in proportion to their rates
	sizes        [1024]protocol.RequestSize
	serviceTimes [1024]time.Duration // by index in sizes
}

func newWorkload(o *options) *workload {
	w := &workload{tenantTable: make([]uint16, 0, 128*o.tenantCount)}
	var weightSum, cumulativeShare float64
	for index := range o.tenantCount {
		weightSum += 1 / float64(index+1)
	}
	for index := range o.tenantCount {
		share := 1 / float64(index+1) / weightSum
		tenant := config.Tenant{Name: fmt.Sprintf("decisions-%d", index+1)}
		for cumulativeShare += share; len(w.tenantTable) < int(min(cumulativeShare, 1)*float64(128*o.tenantCount)); {
			w.tenantTable = append(w.tenantTable, uint16(index))
		}
		if index < max(o.tenantCount/10, 1) {
			w.floors = append(w.floors, uint32(max(floorShare*share*cmp.Or(o.floorRate, min(o.rate, maxDefaultFloorRate)), 1)))
			tenant.Contracts = []config.Contract{
				{Model: modelName, FloorRPS: w.floors[index], DeadlineMS: uint32(max(8*o.serviceTime.Milliseconds(), 300))},
			}
		}
		w.tenants = append(w.tenants, tenant)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range w.sizes {
		drawLognormal := func(median, sigma float64) float64 { return median * math.Exp(sigma*random.NormFloat64()) }
		promptTokens := uint32(drawLognormal(64, 0.6)) + 1
		outputTokens := uint32(drawLognormal(15.5, 0.5)) + 1
		w.sizes[index] = protocol.RequestSize{
			BodyBytes:    4*promptTokens + 80,
			PromptTokens: promptTokens,
			MaxTokens:    outputTokens,
		}
		w.serviceTimes[index] = time.Duration(
			drawLognormal(float64(o.serviceTime), 0.1) * (0.2*float64(promptTokens)/64 + 0.8*float64(outputTokens)/16),
		)
	}
	return w
}

// getServiceTime returns that of a request, whose body is its index in sizes.
func (w *workload) getServiceTime(body []byte) time.Duration {
	return w.serviceTimes[binary.LittleEndian.Uint16(body)]
}

// drawUUID returns a UUID of version 4, or of version 7 with the time now, in its text form.
func drawUUID(version int, now protocol.Time) (text [36]byte) {
	var id [16]byte
	high := rand.Uint64()
	if version == 7 {
		high = uint64(now/1000)<<16 | high&0xffff
	}
	binary.BigEndian.PutUint64(id[:], high&^0xf000|uint64(version)<<12)
	binary.BigEndian.PutUint64(id[8:], rand.Uint64()>>2|1<<63)
	buffer := hex.AppendEncode(text[:0], id[:4])
	for _, group := range [][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		buffer = hex.AppendEncode(append(buffer, '-'), group)
	}
	return text
}
