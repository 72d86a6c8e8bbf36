package catalog

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// TokenWeightScale is the stored value of a weight of 1.
	TokenWeightScale = 1000
	// MaxTokenWeight is the stored value of the highest weight, 1,000.
	MaxTokenWeight = 1000 * TokenWeightScale
)

// TokenWeights are the costs of a pool's tokens, in units of 1/TokenWeightScale.
type TokenWeights struct{ Input, CachedInput, Output uint32 }

// DefaultTokenWeights count every token once.
var DefaultTokenWeights = TokenWeights{Input: TokenWeightScale, CachedInput: TokenWeightScale, Output: TokenWeightScale}

// Code implements codec.Codable.
func (w *TokenWeights) Code(c *codec.Coder) {
	codec.Uint(c, &w.Input)
	codec.Uint(c, &w.CachedInput)
	codec.Uint(c, &w.Output)
}

// ListedModel is a name that tenants request: a pool, an adapter on a pool, or an alias. A pool that is not listed is
// a public model of its name. The Name, Pool and BackendName of an ID never change, since tickets refer to it.
type ListedModel struct {
	// ID is that of no pool.
	ID   protocol.ModelID
	Name string
	// Pool is the name of the Model whose workers serve it. It is empty for an alias.
	Pool string
	// BackendName is the model server's name for an adapter. It is empty for the workers' own model.
	BackendName string
	// Tenants, in ascending order, may request the model if IsPrivate is set.
	Tenants []protocol.TenantID
	// Routes, in order of name, are the targets of an alias.
	Routes []Route
	// TokenWeights are those of the pool that has this Name.
	TokenWeights TokenWeights
	IsPrivate    bool
	Deleted      bool
}

// Code implements codec.Codable.
func (m *ListedModel) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.String(c, &m.Name)
	codec.String(c, &m.Pool)
	codec.String(c, &m.BackendName)
	codec.SliceFunc(c, &m.Tenants, codec.Uint[protocol.TenantID])
	codec.Slice(c, &m.Routes)
	m.TokenWeights.Code(c)
	codec.Flags(c, &m.IsPrivate, &m.Deleted)
}

// Route is a target of an alias, which is a pool or an adapter.
type Route struct {
	Model  string
	Weight uint32
}

// Code implements codec.Codable.
func (r *Route) Code(c *codec.Coder) {
	codec.String(c, &r.Model)
	codec.Uint(c, &r.Weight)
}

// GetListedModel returns the listed model, deleted or not, or nil.
func (c *Catalog) GetListedModel(id protocol.ModelID) *ListedModel {
	index := findIndex(c.ListedModels, uint64(id), func(model *ListedModel) uint64 { return uint64(model.ID) })
	return getByID(c.ListedModels, uint64(index+1))
}

// FindListedModel returns the undeleted listed model with that name, or nil.
func (c *Catalog) FindListedModel(name string) *ListedModel {
	if id := c.listedModelsByName[name]; id != 0 {
		if model := c.GetListedModel(id); !model.Deleted {
			return model
		}
	}
	return nil
}

// GetTokenWeights returns the weights of the pool with that name.
func (c *Catalog) GetTokenWeights(pool string) TokenWeights {
	if model := c.FindListedModel(pool); model != nil {
		return model.TokenWeights
	}
	return DefaultTokenWeights
}
