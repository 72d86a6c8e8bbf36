package catalog

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// LossState tells whether a restore lost data, and whether an operator knows.
type LossState uint8

// The states of a Restore.
const (
	// NoLossKnown is the state of data that were moved, until a gateway shows that they are old.
	NoLossKnown LossState = iota
	LossUnacknowledged
	LossAcknowledged
)

// Restore describes the start of the cluster's current epoch. It is zero in epoch 0.
type Restore struct {
	Epoch protocol.ClusterEpoch
	// LostAfter is the time of the last control entry that survived, or 0 if only shards were restored.
	LostAfter protocol.Time
	ResumedAt protocol.Time
	Loss      LossState
}

// Code implements codec.Codable.
func (r *Restore) Code(c *codec.Coder) {
	codec.Uint(c, &r.Epoch)
	codec.Int(c, &r.LostAfter)
	codec.Int(c, &r.ResumedAt)
	codec.Uint(c, &r.Loss)
}

// RestoreReport is what a gateway knew when its epoch ended.
type RestoreReport struct {
	CatalogTime protocol.Time
	RevokedKeys []SecretHash
}

// NewRestoreReport returns the report of a gateway that has this catalog.
func (c *Catalog) NewRestoreReport() *RestoreReport {
	report := &RestoreReport{CatalogTime: c.Time}
	for _, key := range c.Keys {
		if key.Revoked && key.Tenant != 0 {
			report.RevokedKeys = append(report.RevokedKeys, key.Hash)
		}
	}
	return report
}

// Code implements codec.Codable.
func (r *RestoreReport) Code(c *codec.Coder) {
	codec.Int(c, &r.CatalogTime)
	codec.SliceFunc(c, &r.RevokedKeys, func(c *codec.Coder, hash *SecretHash) { codec.Array(c, hash[:]) })
}
