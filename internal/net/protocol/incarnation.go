package protocol

import "github.com/zeebo/xxh3"

// nameTagShift leaves 48 random bits to tell the starts of one gateway apart.
const nameTagShift = 48

// WithNameTag replaces the top 16 bits with a hash of a gateway's name, from which a reader of the
// audit log recognises a restart of that gateway. The hash is part of the log format.
func (i Incarnation) WithNameTag(name string) Incarnation {
	return Incarnation(xxh3.HashString(name))<<nameTagShift | i&(1<<nameTagShift-1)
}

// GetNameTag returns the hash that WithNameTag stored.
func (i Incarnation) GetNameTag() uint16 { return uint16(i >> nameTagShift) }
