package protocol

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// MaxRevocations limits the revoked names of a cluster, since every node receives the whole list.
const MaxRevocations = 4096

// Revocation revokes the certificates of one name that were issued up to a time.
type Revocation struct {
	Name        string
	IssuedUntil Time
}

// Code implements codec.Codable.
func (r *Revocation) Code(c *codec.Coder) {
	codec.String(c, &r.Name)
	codec.Int(c, &r.IssuedUntil)
}

// Revocations has one element for each name, in their order. It is immutable.
type Revocations []Revocation

// Code implements codec.Codable.
func (r *Revocations) Code(c *codec.Coder) { codec.Slice(c, (*[]Revocation)(r)) }

// Covers reports whether a certificate of name that was issued at issuedAt is revoked.
func (r Revocations) Covers(name string, issuedAt Time) bool {
	index, found := slices.BinarySearchFunc(r, name, func(revocation Revocation, name string) int {
		return cmp.Compare(revocation.Name, name)
	})
	return found && issuedAt <= r[index].IssuedUntil
}

// Merge returns the union with added, which may have any order. It returns r itself if that revokes as much.
func (r Revocations) Merge(added []Revocation) (merged Revocations, isChanged bool) {
	if !slices.ContainsFunc(added, func(next Revocation) bool { return !r.Covers(next.Name, next.IssuedUntil) }) {
		return r, false
	}
	merged = slices.Concat(r, added)
	slices.SortFunc(merged, func(a, b Revocation) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.IssuedUntil, a.IssuedUntil))
	})
	return slices.CompactFunc(merged, func(a, b Revocation) bool { return a.Name == b.Name }), true
}
