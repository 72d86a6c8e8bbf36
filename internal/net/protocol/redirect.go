package protocol

import "github.com/floorguard/floorguard/internal/net/codec"

// Redirect is what the former owners of a moved tenant have found for one attempt or query. Only a guard
// creates one, and the gateway passes it unchanged to the shard that the Update names. The zero value states nothing.
type Redirect struct {
	// Sequence says that each of the tenant's owners with a lower sequence number is sealed, and that the
	// request ID is free there.
	Sequence uint32
	// Offered and Assured are those owners' final counts for the attempt's contract and window.
	Offered, Assured uint32
	// Handover is their encoded ledgerstate.Handover, for a contract with a max_concurrency or a tenant with limits.
	Handover string
	// Window is the window of those counts, or 0. It is not logged.
	Window Window
}

// IsZero reports whether the redirect states nothing.
func (r *Redirect) IsZero() bool { return *r == Redirect{} }

// Code implements codec.Codable.
func (r *Redirect) Code(c *codec.Coder) {
	r.CodeLogged(c)
	codec.Int(c, &r.Window)
}

// CodeLogged codes the fields that a decision's record has.
func (r *Redirect) CodeLogged(c *codec.Coder) {
	hasHandover := r.Handover != ""
	if codec.FlaggedUint(c, &r.Sequence, &hasHandover); hasHandover {
		codec.String(c, &r.Handover)
	} else if c.IsDecoding() {
		r.Handover = ""
	}
	codec.Uint(c, &r.Offered)
	codec.Uint(c, &r.Assured)
}

// Seal is a shard's statement that it has committed the end of its ownership of the tenant that is moving.
type Seal struct {
	// PlansVersion is the version that ended the ownership, or 0 for no statement.
	PlansVersion uint64
	// LastWindow bounds the windows of the shard's decisions for the tenant, and LastEmbeddedWindow
	// the creation times in their request IDs.
	LastWindow, LastEmbeddedWindow Window
}

// Code implements codec.Codable.
func (s *Seal) Code(c *codec.Coder) {
	codec.Uint(c, &s.PlansVersion)
	codec.Int(c, &s.LastWindow)
	codec.Int(c, &s.LastEmbeddedWindow)
}
