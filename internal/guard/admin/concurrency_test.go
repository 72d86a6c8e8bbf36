package admin

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// setPoolSlots gives the pool llama one worker of 1,000 requests/s or 100,000 tokens/s.
func setPoolSlots(current *catalog.Catalog, slotCount uint32) *catalog.Catalog {
	model := *current.GetModel(1)
	model.LiveWorkers, model.LiveSlots, model.LiveCapacityTokens = 1, uint64(slotCount), 100_000
	return current.Apply(&catalog.Change{
		Models: []catalog.Model{model}, LastWorkerID: 1,
		Workers: []catalog.Worker{{ID: 1, ModelID: 1, Registration: protocol.Registration{
			Model: "llama", Slots: slotCount, CapacityRPS: 1000, CapacityTokens: 100_000,
		}}},
	})
}

func formatTenant(name, terms string) string {
	return fmt.Sprintf("\n  - {name: %s, contracts: [{model: llama, deadline_ms: 1000, %s}]}", name, terms)
}

func TestMaxConcurrencyBeyondTheProtectedSlotsIsRefused(t *testing.T) {
	tokens := "tenants:" + formatTenant("tokens", "floor_tokens_per_second: 10000, max_concurrency: 76")
	current := mustApplyFile(t, setPoolSlots(newCatalogWithPools(), 100), tokens, false)
	current = mustApplyFile(t, current, "tenants:"+formatTenant("rival", "floor_rps: 160"), false)

	_, err := applyFile(t, current, strings.Replace(tokens, "76", "77", 1), false)
	require.ErrorContains(
		t,
		err,
		`tenant "tokens", model "llama": max_concurrency is 77, but the other contracts leave it 76`,
	)
	_, err = applyFile(t, current, "tenants:"+formatTenant("rival", "floor_rps: 250"), false)
	require.ErrorContains(t, err, "max_concurrency is 76, but the other contracts leave it 65 of the 100 slots")

	mustApplyFile(t, setPoolSlots(current, 50), tokens+"\n  - {name: hobby}", false) // The change causes no deficit.
}

func TestDefaultMaxConcurrencyIsAccepted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		text := "tenants:"
		for index, freeRPS := 0, 1000; freeRPS > 0 && random.IntN(10) > 0; index++ {
			floorRPS := 1 + random.IntN(1+random.IntN(freeRPS))
			terms := []string{fmt.Sprint("floor_rps: ", floorRPS), fmt.Sprint("floor_tokens_per_second: ", 100*floorRPS)}
			text, freeRPS = text+formatTenant(fmt.Sprint("t", index), terms[random.IntN(2)]), freeRPS-floorRPS
		}
		_, err := applyFile(t, setPoolSlots(newCatalogWithPools(), 1+random.Uint32N(300)), text+"\n  - {name: hobby}", false)
		require.NoError(t, err, text)
	}
}
