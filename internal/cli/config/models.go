package config

import (
	"errors"
	"fmt"
	"math"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Model is a name that tenants request.
type Model struct {
	Name         string        `yaml:"name" json:"name"`
	TokenWeights *TokenWeights `yaml:"token_weights,omitempty" json:"token_weights,omitempty"`
}

// TokenWeights are the costs of a pool's tokens. Input and Output default to 1, and CachedInput to Input.
type TokenWeights struct {
	Input       *float64 `yaml:"input,omitempty" json:"input,omitempty"`
	CachedInput *float64 `yaml:"cached_input,omitempty" json:"cached_input,omitempty"`
	Output      *float64 `yaml:"output,omitempty" json:"output,omitempty"`
}

// Scale returns the weights as the catalog's integers. It rounds none. w may be nil.
func (w *TokenWeights) Scale() (catalog.TokenWeights, error) {
	if w == nil {
		return catalog.DefaultTokenWeights, nil
	}
	input, inputErr := scaleWeight("input", w.Input, catalog.TokenWeightScale)
	cachedInput, cachedErr := scaleWeight("cached_input", w.CachedInput, input)
	output, outputErr := scaleWeight("output", w.Output, catalog.TokenWeightScale)
	scaled := catalog.TokenWeights{Input: input, CachedInput: cachedInput, Output: output}
	switch err := errors.Join(inputErr, cachedErr, outputErr); {
	case err != nil:
		return scaled, err
	case input == 0 || output == 0 || cachedInput > input:
		return scaled, errors.New("token_weights: input and output must be positive, and cached_input at most input")
	}
	return scaled, nil
}

func scaleWeight(name string, weight *float64, defaultValue uint32) (uint32, error) {
	if weight == nil {
		return defaultValue, nil
	}
	scaled := math.Round(*weight * catalog.TokenWeightScale)
	if scaled/catalog.TokenWeightScale != *weight || scaled < 0 || scaled > catalog.MaxTokenWeight {
		return 0, fmt.Errorf("token_weights: %s must be a multiple of 0.001 from 0 to 1000, got %v", name, *weight)
	}
	return uint32(scaled), nil
}

// Check returns an error unless the model is valid by itself.
func (m *Model) Check() error {
	if err := CheckName(m.Name); err != nil {
		return fmt.Errorf("model name %w", err)
	}
	if _, err := m.TokenWeights.Scale(); err != nil {
		return fmt.Errorf("model %q: %w", m.Name, err)
	}
	return nil
}

func (f *TenantsFile) validateModels(document *Document) error {
	isListed := make(map[string]bool, len(f.Models))
	for index, model := range f.Models {
		path := []any{"models", index}
		if err := model.Check(); err != nil {
			return document.Errorf(path, "%w", err)
		}
		if isListed[model.Name] {
			return document.Errorf(path, "duplicate model %q", model.Name)
		}
		isListed[model.Name] = true
	}
	return nil
}
