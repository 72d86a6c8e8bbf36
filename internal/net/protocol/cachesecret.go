package protocol

import (
	"crypto/rand"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// CacheSecret is the secret from which a cluster's workers derive each tenant's cache_salt. Zero means unknown.
// No log holds it, because a read-only token can read those.
type CacheSecret [32]byte

// NewCacheSecret returns a random secret.
func NewCacheSecret() (secret CacheSecret) {
	_, _ = rand.Read(secret[:]) // It never fails.
	return secret
}

// Code implements codec.Codable. The zero value takes one byte.
func (s *CacheSecret) Code(c *codec.Coder) {
	isKnown := *s != CacheSecret{}
	codec.Flags(c, &isKnown)
	if isKnown {
		codec.Array(c, s[:])
	} else if c.IsDecoding() {
		*s = CacheSecret{}
	}
}

// DatedCacheSecret is a secret with the wall time of its creation. Guards agree on the oldest.
type DatedCacheSecret struct {
	Secret  CacheSecret `json:"secret"`
	Created Time        `json:"created_us"`
}

// Code implements codec.Codable.
func (s *DatedCacheSecret) Code(c *codec.Coder) {
	s.Secret.Code(c)
	codec.Int(c, &s.Created)
}
