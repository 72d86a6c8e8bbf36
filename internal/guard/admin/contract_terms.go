package admin

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func convertContract(contract *config.Contract) (control.ContractSpec, error) {
	_, err := contract.CheckTerms()
	return control.ContractSpec{
		Model: contract.Model, FloorRPS: contract.FloorRPS, FloorTokens: contract.FloorTokens, Burst: contract.Burst,
		Deadline:        time.Duration(contract.DeadlineMS) * time.Millisecond,
		MaxRequestBytes: contract.MaxRequestBytes, MaxRequestTokens: contract.MaxRequestTokens,
		FloorBytesPerSecond: contract.FloorBytesPerSecond, MaxConcurrency: contract.MaxConcurrency,
		MinOutputTokensPerSecond: contract.MinOutputRate, RejectsOverflow: contract.Overflow == config.OverflowReject,
		StartsAt: convertBound(contract.StartsAt), EndsAt: convertBound(contract.EndsAt),
	}, err
}

// convertBound returns 0 for the zero time.
func convertBound(bound time.Time) protocol.Window {
	return protocol.Window(max(protocol.ClampTime(bound).Unix(), 0))
}

func hasEnded(contract *config.Contract, current *catalog.Catalog) bool {
	end := convertBound(contract.EndsAt)
	return end != 0 && end <= max(current.Plans.GetLatest().From, current.Time.Window())
}

// formatBound returns nil for no bound.
func formatBound(bound protocol.Window) any {
	if bound == 0 {
		return nil
	}
	return bound.Start().UTC().Format(time.RFC3339)
}

// omitZero returns nil for 0, so that a diff has only the terms that a contract uses.
func omitZero(value uint32) any {
	if value == 0 {
		return nil
	}
	return value
}

func listContractFields(contract *catalog.Contract) []field {
	if contract == nil {
		return nil
	}
	floorBytesPerSecond, _ := allowance.GetByteRate(contract)
	var overflow any
	if contract.RejectsOverflow || contract.IsTokenFloor() {
		overflow = contract.GetOverflowName()
	}
	return []field{
		{"floor_rps", omitZero(contract.FloorRPS)},
		{"floor_tokens_per_second", omitZero(contract.FloorTokens)},
		{"deadline_ms", contract.Deadline.Milliseconds()},
		{"burst", contract.Burst + contract.BurstTokens},
		{"max_request_bytes", contract.MaxRequestBytes},
		{"max_request_tokens", cmp.Or(omitZero(contract.MaxRequestTokens), "unlimited")},
		{"floor_bytes_per_second", floorBytesPerSecond},
		{"max_concurrency", omitZero(contract.MaxConcurrency)},
		{"min_output_tokens_per_second", omitZero(contract.MinOutputTokensPerSecond)},
		{"overflow", overflow},
		{"starts_at", formatBound(contract.StartsAt)},
		{"ends_at", formatBound(contract.EndsAt)},
	}
}
