package catalog

import "github.com/floorguard/floorguard/internal/net/protocol"

func getTrafficModel(traffic *protocol.Traffic) uint64 { return uint64(traffic.Model) }

// GetTraffic returns the model's recent traffic over all shards. It only sizes the fleet.
func (c *Catalog) GetTraffic(model protocol.ModelID) protocol.Traffic {
	if index := findIndex(c.Traffic, uint64(model), getTrafficModel); index >= 0 {
		return c.Traffic[index]
	}
	return protocol.Traffic{Model: model}
}
