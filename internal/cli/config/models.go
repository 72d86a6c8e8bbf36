package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxRoutes bounds the cost of resolving an alias.
const maxRoutes = 16

// Model is a name that tenants request.
type Model struct {
	Name string `yaml:"name" json:"name"`
	// Pool, if it is not Name, makes the model an adapter. BackendName is the server's name for it, by default Name.
	Pool        string `yaml:"pool,omitempty" json:"pool,omitempty"`
	BackendName string `yaml:"backend_name,omitempty" json:"backend_name,omitempty"`
	// Routes makes the model an alias, and has the weight of each target.
	Routes map[string]uint32 `yaml:"routes,omitempty" json:"routes,omitzero"`
	// Tenants is nil for a public model.
	Tenants      []string      `yaml:"tenants,omitempty" json:"tenants,omitzero"`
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
	_, weightsErr := m.TokenWeights.Scale()
	if err := cmp.Or(weightsErr, m.checkKind(), m.checkReferences()); err != nil {
		return fmt.Errorf("model %q: %w", m.Name, err)
	}
	return nil
}

// IsAdapter reports whether another model's workers serve the model.
func (m *Model) IsAdapter() bool { return m.Pool != "" && m.Pool != m.Name }

func (m *Model) checkKind() error {
	_, routesToOwnPool := m.Routes[m.Name]
	switch {
	case m.Routes != nil && m.Pool != "":
		return errors.New("routes and pool exclude each other")
	case m.BackendName != "" && !m.IsAdapter():
		return errors.New("backend_name needs another model as pool; for a pool, use the workers' --backend-model")
	case m.TokenWeights != nil && (m.IsAdapter() || m.Routes != nil && !routesToOwnPool):
		return errors.New("token_weights belongs in the entry of the pool")
	}
	return nil
}

func (m *Model) checkReferences() error {
	var weightSum uint64
	for name, weight := range m.Routes {
		if err := CheckName(name); err != nil {
			return fmt.Errorf("each name in routes %w", err)
		}
		weightSum += uint64(weight)
	}
	if m.Routes != nil && (weightSum == 0 || len(m.Routes) > maxRoutes) {
		return fmt.Errorf("routes must have 1 to %d targets, and a positive weight", maxRoutes)
	}
	if err := cmp.Or(CheckName(cmp.Or(m.Pool, m.Name)), CheckName(cmp.Or(m.BackendName, m.Name))); err != nil {
		return fmt.Errorf("pool and backend_name %w", err)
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
		if model.Tenants == nil && findChild(document.findNode(path), "tenants") != nil {
			return document.Errorf(
				path,
				`model %q: tenants is empty; write "tenants: []" for none, or omit it for all`,
				model.Name,
			)
		}
		if isListed[model.Name] {
			return document.Errorf(path, "duplicate model %q", model.Name)
		}
		isListed[model.Name] = true
	}
	return nil
}
