package resultcache

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestResultExpiresAfterRetention(t *testing.T) {
	cache, key := New(1<<20), Key{Ticket: 7, Shard: 1}
	expected := Result{
		Assignment: 9,
		Outcome:    protocol.Outcome{Billed: true, CompletionTokens: 3},
		Stream:     true,
		Output:     []byte("data"),
		Expiry:     60e6,
	}
	cache.Put(0, key, &expected)
	actual, found := cache.Get(59e6, 0, 0, key)
	require.True(t, found)
	require.Equal(t, expected, actual)
	_, found = cache.Get(0, 0, 0, Key{Ticket: 7})
	require.False(t, found, "another shard's ticket")
	_, found = cache.Get(60e6, 0, 0, key)
	require.False(t, found)
	cache.Evict(60e6)
	require.Zero(t, cache.GetUsedBytes())
	require.Empty(t, cache.partitions)
}

func TestOversizedResultEvictsNothing(t *testing.T) {
	cache := New(1 << 20)
	cache.Put(0, Key{Ticket: 1}, &Result{Expiry: 1})
	cache.Put(0, Key{Ticket: 2}, &Result{Output: make([]byte, 600<<10), Expiry: 1})
	_, found := cache.Get(0, 0, 0, Key{Ticket: 1})
	require.True(t, found)
	_, found = cache.Get(0, 0, 0, Key{Ticket: 2})
	require.False(t, found)
}

func TestEvictionKeepsByteLimitAndContent(t *testing.T) {
	const maxBytes = 256 << 10
	random := rand.New(rand.NewPCG(3, 4))
	cache, outputs := New(maxBytes), map[Key][]byte{}
	for step := range 20000 {
		key := Key{Ticket: protocol.DecisionID(random.IntN(500))}
		outputs[key] = bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(17)))
		cache.Put(0, key, &Result{Output: outputs[key], Expiry: 1})
		require.LessOrEqual(t, cache.GetUsedBytes(), maxBytes)
		_, found := cache.Get(0, 0, 0, key)
		require.True(t, found, "the newest result")
		key = Key{Ticket: protocol.DecisionID(random.IntN(500))}
		if result, found := cache.Get(0, 0, 0, key); found {
			require.True(t, bytes.Equal(outputs[key], result.Output))
		}
	}
}

func TestTenantBelowAnEqualShareLosesNoResult(t *testing.T) {
	const maxBytes, tenantCount, floodTenantCount = 1 << 20, 8, 3
	random := rand.New(rand.NewPCG(5, 6))
	cache, expected := New(maxBytes), map[Key]Result{}
	for ticket := range protocol.DecisionID(20000) {
		result := Result{Tenant: protocol.TenantID(random.IntN(floodTenantCount)), Expiry: protocol.Time(1 + ticket)}
		switch {
		case ticket%200 == 0:
			result.Tenant = protocol.TenantID(floodTenantCount + random.IntN(tenantCount-floodTenantCount))
			result.Output = bytes.Repeat([]byte{byte(ticket)}, 1+random.IntN(4000))
			expected[Key{Ticket: ticket}] = result
		case ticket%7 == 0:
			result.Blocks = [][]byte{make([]byte, protocol.OutputBlockBytes)}
		default:
			result.Output = make([]byte, random.IntN(1<<random.IntN(17)))
		}
		cache.Put(0, Key{Ticket: ticket}, &result)
		require.LessOrEqual(t, cache.GetUsedBytes(), maxBytes)
	}
	for key, result := range expected {
		actual, _ := cache.Get(0, result.Tenant, 0, key)
		require.Equal(t, result, actual)
		_, found := cache.Get(0, 1, 0, key)
		require.False(t, found, "another tenant's ticket")
	}
	cache.Evict(20000)
	require.Zero(t, cache.GetUsedBytes())
	require.Empty(t, cache.byTenant)
}

func TestLargeResultsOfOneTenantEvictOnlyItsOwn(t *testing.T) {
	cache, blocks := New(1<<20), [][]byte{make([]byte, 100<<10)}
	cache.Put(0, Key{Ticket: 1}, &Result{Tenant: 1, Blocks: blocks, Expiry: 1})
	for ticket := protocol.DecisionID(2); ticket <= 100; ticket++ {
		cache.Put(0, Key{Ticket: ticket}, &Result{Tenant: 2, Blocks: blocks, Expiry: 1})
	}
	for ticket, isExpected := range map[protocol.DecisionID]bool{1: true, 2: false, 100: true} {
		_, found := cache.Get(0, protocol.TenantID(min(ticket, 2)), 0, Key{Ticket: ticket})
		require.Equal(t, isExpected, found, "ticket %d", ticket)
	}
}
