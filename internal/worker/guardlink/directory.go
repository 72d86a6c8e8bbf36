package guardlink

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Directory gives each guard address its index for a Selector.
type Directory struct {
	// Addresses has the configured addresses, and then each other one that a guard has listed.
	Addresses       []string
	configuredCount int
	seed            uint64
}

// NewDirectory returns a Directory whose seed fixes an order of the guards. Different seeds spread the workers.
func NewDirectory(configured []string, seed uint64) *Directory {
	return &Directory{Addresses: slices.Clone(configured), configuredCount: len(configured), seed: seed}
}

// IndexGuards returns the configured guards, and those of list.
func (d *Directory) IndexGuards(list *protocol.GuardList) Guards {
	isConfigured := func(index int) bool { return index < d.configuredCount }
	return Guards{
		Configured: d.indexAddresses(d.Addresses[:d.configuredCount]),
		Discovered: slices.DeleteFunc(d.indexAddresses(list.Addresses), isConfigured),
		Preferred:  d.indexAddresses(list.Preferred),
		Voters:     d.indexAddresses(list.Voters),
	}
}

func (d *Directory) indexAddresses(addresses []string) (indexes []int) {
	for _, address := range addresses {
		if !slices.Contains(d.Addresses, address) {
			d.Addresses = append(d.Addresses, address)
		}
		indexes = append(indexes, slices.Index(d.Addresses, address))
	}
	getRank := func(index int) uint64 { return xxh3.HashStringSeed(d.Addresses[index], d.seed) }
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	return indexes
}
