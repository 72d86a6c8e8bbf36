package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestTokenWeightsScaleExactly(t *testing.T) {
	for text, expected := range map[string]catalog.TokenWeights{
		"{input: 1, cached_input: 0.1, output: 4}": {Input: 1000, CachedInput: 100, Output: 4000},
		"{input: 1.001, output: 1000}":             {Input: 1001, CachedInput: 1001, Output: 1_000_000},
		"{cached_input: 0}":                        {Input: 1000, Output: 1000},
		"null":                                     catalog.DefaultTokenWeights,
	} {
		file, err := DecodeTenants("file", strings.NewReader("models: [{name: a, token_weights: "+text+"}]"))
		require.NoError(t, err, text)
		weights, err := file.Models[0].TokenWeights.Scale()
		require.NoError(t, err)
		require.Equal(t, expected, weights, text)
	}
}

func TestInvalidModelsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"{name: a, token_weights: {input: 0.0005}}":   "input must be a multiple of 0.001",
		"{name: a, token_weights: {output: .nan}}":    "output must be a multiple of 0.001",
		"{name: a, token_weights: {output: -1}}":      "from 0 to 1000, got -1",
		"{name: a, token_weights: {output: 0}}":       "must be positive",
		"{name: a, token_weights: {cached_input: 2}}": "cached_input at most input",
		"{name: a, tenants: }":                        "tenants is empty",
		"{name: a, routes: {b: 0}}":                   "a positive weight",
		"{name: a, routes: {b: 1}, pool: c}":          "exclude each other",
		"{name: a, backend_name: b}":                  "backend_name needs another model as pool",
		"{name: a, pool: b, token_weights: {}}":       "belongs in the entry of the pool",
		"{name: a}, {name: a}":                        `duplicate model "a"`,
		"{}":                                          "model name must have",
	} {
		_, err := DecodeTenants("file", strings.NewReader("models: ["+text+"]"))
		require.ErrorContains(t, err, "file: line 1: ", text)
		require.ErrorContains(t, err, expected, text)
	}
}
