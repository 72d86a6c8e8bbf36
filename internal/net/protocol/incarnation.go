package protocol

import "github.com/zeebo/xxh3"

// The top bits of a gateway's incarnation are a hash of its name, from which a reader of the audit log recognises a
// restart of that gateway. The hash is part of the log format, and the lowest bit is its version.
const (
	// nameTagShift is that of an even incarnation. It leaves 35 random bits to tell the starts of one gateway apart.
	nameTagShift = 36
	// shortNameTagShift is that of an odd incarnation, as releases up to 0.3.0 drew them.
	shortNameTagShift = 48
)

// WithNameTag returns the incarnation that has the hash of name and the low 35 bits of i.
func (i Incarnation) WithNameTag(name string) Incarnation {
	hash := Incarnation(xxh3.HashString(name))
	tag := (hash<<shortNameTagShift | hash>>(64-shortNameTagShift)) >> nameTagShift // It starts with the short tag.
	return tag<<nameTagShift | i<<1&(1<<nameTagShift-1)
}

// GetNameTag returns the hash of the name with its version, so tags of different versions are never equal.
func (i Incarnation) GetNameTag() uint32 {
	if i&1 == 1 {
		return uint32(i>>shortNameTagShift)<<1 | 1
	}
	return uint32(i>>nameTagShift) << 1
}

// HasSameNameTag reports whether the hashes of i and other are equal in the bits that both have.
func (i Incarnation) HasSameNameTag(other Incarnation) bool {
	return (i | other&1).GetNameTag() == (other | i&1).GetNameTag()
}
