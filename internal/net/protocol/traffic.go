package protocol

import "github.com/floorguard/floorguard/internal/net/codec"

// TrafficScale is the value in a Traffic of one request per second, and of one slot.
const TrafficScale = 1000

// Traffic is the recent load that tenants have offered to one model, including what was refused for lack of capacity.
type Traffic struct {
	Model ModelID
	// Rate is in requests per second, and Slots is Rate times the mean execution time. Both are scaled by TrafficScale.
	Rate, Slots uint64
}

// Code implements codec.Codable.
func (t *Traffic) Code(c *codec.Coder) {
	codec.Uint(c, &t.Model)
	codec.Uint(c, &t.Rate)
	codec.Uint(c, &t.Slots)
}
