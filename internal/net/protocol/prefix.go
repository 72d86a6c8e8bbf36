package protocol

import (
	"math/bits"

	"github.com/floorguard/floorguard/internal/net/codec"
)

const (
	// MinPrefixBytes is the length of the shortest hashed prefix of a prompt's JSON. Each further one is twice as long,
	// so a prompt that extends another has the same boundaries.
	MinPrefixBytes = 4096
	// MaxPrefixHashes is how many of the longest prefixes are sent.
	MaxPrefixHashes = 4
	maxPrefixLevel  = 20
)

// PrefixHashes lets a leader recognize prompts that start alike. The hashes are keyed by a secret that it lacks.
type PrefixHashes struct {
	// Hashes starts with that of the longest prefix. The elements from GetCount on are 0.
	Hashes [MaxPrefixHashes]uint32
	// Level is GetPrefixLevel of the prompt.
	Level uint8
}

// GetPrefixLevel returns the count of prefix boundaries in a prompt of byteCount bytes.
func GetPrefixLevel(byteCount int) uint8 {
	return uint8(min(bits.Len(uint(byteCount/MinPrefixBytes)), maxPrefixLevel))
}

// GetCount returns the count of Hashes.
func (p *PrefixHashes) GetCount() int { return min(int(p.Level), MaxPrefixHashes) }

// GetPrefixBytes returns the length of the prefix at index, which is below Level, counted from the longest.
func (p *PrefixHashes) GetPrefixBytes(index int) int {
	return MinPrefixBytes << (int(p.Level) - 1 - index)
}

// Code implements codec.Codable.
func (p *PrefixHashes) Code(c *codec.Coder) {
	if c.IsDecoding() {
		*p = PrefixHashes{}
	}
	codec.Uint(c, &p.Level)
	if c.IsDecoding() && p.Level > maxPrefixLevel {
		c.Fail()
	}
	for index := range p.GetCount() {
		codec.Uint(c, &p.Hashes[index])
	}
}
