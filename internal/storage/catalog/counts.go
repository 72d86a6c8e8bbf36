package catalog

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// This file defines how a contract's requests are counted, so that the live counts and the audit report agree.
// With a MaxConcurrency, which every token floor has, only the ledger knows which requests are in-floor.

// GetInFloorLimit returns the most requests of one window that can be in-floor.
func (t *Contract) GetInFloorLimit() uint32 {
	if t.IsTokenFloor() {
		return math.MaxUint32
	}
	return t.FloorRPS
}

// CountDecision returns what a logged decision on a new request adds to the counts of its window.
func (t *Contract) CountDecision(
	size protocol.RequestSize,
	cause protocol.Code,
	class protocol.Class,
) protocol.FloorCounts {
	switch {
	case cause == protocol.CodeNone && class == protocol.Assured:
		return protocol.FloorCounts{Eligible: 1, Assured: 1}
	case t.Covers(size) && (t.MaxConcurrency == 0 || cause == protocol.CodeCapacityShortfall):
		return protocol.FloorCounts{Eligible: 1}
	}
	return protocol.FloorCounts{}
}

// CountShed is protocol.Shed.GetCounts under the contract.
func (t *Contract) CountShed(shed *protocol.Shed) (offeredCount uint64, floor protocol.FloorCounts) {
	if offeredCount, floor = shed.GetCounts(); t.MaxConcurrency != 0 {
		floor = protocol.FloorCounts{Unconfirmed: floor.Eligible + floor.Unconfirmed}
	}
	return offeredCount, floor
}

// TokenCounts sums the billed assured tickets of a contract, before credits.
type TokenCounts struct {
	PromptTokens     uint64 `json:"prompt_tokens"`
	CachedTokens     uint64 `json:"cached_tokens"`
	CompletionTokens uint64 `json:"completion_tokens"`
	// WeightedTokens is their cost under a token floor.
	WeightedTokens float64 `json:"weighted_tokens"`
	// RatedStreams counts the completed streams of two tokens or more under a min_output_tokens_per_second.
	// SlowStreams counts those that their worker generated more slowly.
	RatedStreams uint64 `json:"rated_streams"`
	SlowStreams  uint64 `json:"slow_streams"`
}

// Add adds other to c.
func (c *TokenCounts) Add(other TokenCounts) {
	c.PromptTokens += other.PromptTokens
	c.CachedTokens += other.CachedTokens
	c.CompletionTokens += other.CompletionTokens
	if other.WeightedTokens != 0 {
		c.WeightedTokens = math.Round((c.WeightedTokens+other.WeightedTokens)*TokenWeightScale) / TokenWeightScale
	}
	c.RatedStreams += other.RatedStreams
	c.SlowStreams += other.SlowStreams
}

// CountTokens returns the counts of one assured ticket.
func (t *Contract) CountTokens(size protocol.RequestSize, outcome *protocol.Outcome) (counts TokenCounts) {
	if !outcome.Billed {
		return counts
	}
	counts = TokenCounts{
		PromptTokens: uint64(outcome.PromptTokens), CachedTokens: uint64(outcome.CachedTokens),
		CompletionTokens: uint64(outcome.CompletionTokens),
		WeightedTokens:   float64(t.Weights.GetCost(outcome)) / TokenWeightScale,
	}
	if t.MinOutputTokensPerSecond == 0 || outcome.Cause != protocol.CodeNone || outcome.FirstToken == 0 {
		return counts
	}
	if tokenCount := outcome.CompletionTokens / size.GetSequences(); tokenCount > 1 {
		counts.RatedStreams = 1
		if float64(tokenCount-1) < float64(t.MinOutputTokensPerSecond)*(outcome.Execution-outcome.FirstToken).Seconds() {
			counts.SlowStreams = 1
		}
	}
	return counts
}
