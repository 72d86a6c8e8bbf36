package catalog

import "slices"

// maxFencingTokens bounds the length of a FencingTokens.
const maxFencingTokens = 1024

// FencingTokens lists the tokens of the latest admin requests that committed a command, in ascending order.
// Changes of membership are not among them.
type FencingTokens []uint64

// GetLatest returns the highest token, or 0.
func (t FencingTokens) GetLatest() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1]
}

// Covers reports whether the list would still contain token if that had committed a command.
func (t FencingTokens) Covers(token uint64) bool { return len(t) < maxFencingTokens || token >= t[0] }

// appendTokens returns the list with added at its end, and does not modify t.
func (t FencingTokens) appendTokens(added FencingTokens) FencingTokens {
	if len(added) == 0 {
		return t
	}
	all := slices.Concat(t, added)
	return all[max(0, len(all)-maxFencingTokens):]
}
