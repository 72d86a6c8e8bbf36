package cli

import (
	"fmt"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/guard/stats"
)

const tokenModelColumns = "MODEL,CAPACITY_TOKENS/S,FLOOR_TOKENS/S,RESERVED_TOKENS/S"

func listTokenModels(models []admin.ModelStatus) []admin.ModelStatus {
	return slices.DeleteFunc(slices.Clone(models), func(model admin.ModelStatus) bool { return model.FloorSumTokens == 0 })
}

func listTokenModelCells(model admin.ModelStatus) []any {
	return []any{model.Name, model.LiveCapacityTokens, model.FloorSumTokens, model.ReservedTokens}
}

const tokenContractColumns = "CONTRACT,MAX_CONCURRENCY,WEIGHTED/S,PROMPT/S,CACHED/S,OUTPUT/S,SLOW_STREAMS/MIN"

func listTokenContracts(contracts []admin.ContractStatus) []admin.ContractStatus {
	return slices.DeleteFunc(slices.Clone(contracts), func(contract admin.ContractStatus) bool {
		return contract.FloorTokens == 0 || contract.LastMinute == nil
	})
}

// listTokenContractCells has the mean rates of the last minute's assured tokens.
func listTokenContractCells(contract admin.ContractStatus) []any {
	tokens, suffix := &contract.LastMinute.Tokens, ""
	if contract.LastMinute.Incomplete {
		suffix = "?"
	}
	formatRate := func(count float64) string {
		return fmt.Sprint(int64(math.Round(count/stats.MinuteWindowCount)), suffix)
	}
	return []any{
		contract.Tenant + "/" + contract.Model, contract.MaxConcurrency, formatRate(tokens.WeightedTokens),
		formatRate(float64(tokens.PromptTokens)), formatRate(float64(tokens.CachedTokens)),
		formatRate(float64(tokens.CompletionTokens)), fmt.Sprint(tokens.SlowStreams, suffix),
	}
}
