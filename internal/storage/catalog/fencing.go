package catalog

import (
	"slices"
	"strings"

	"github.com/floorguard/floorguard/internal/net/codec"
)

// maxFencingTokens bounds the length of a FencingTokens.
const maxFencingTokens = 1024

// FencingTokens lists the tokens of the latest admin requests that committed a command, in ascending order.
// Requests with a subject are in SubjectTokens instead.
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

// SubjectToken is the token of the latest admin request that began to add, remove or move Subject, a guard or a tenant.
type SubjectToken struct {
	Subject string
	Token   uint64
}

// Code implements codec.Codable.
func (t *SubjectToken) Code(c *codec.Coder) {
	codec.String(c, &t.Subject)
	codec.Uint(c, &t.Token)
}

// SubjectTokens is sorted by subject.
type SubjectTokens []SubjectToken

func (t SubjectTokens) findIndex(subject string) (index int, isFound bool) {
	return slices.BinarySearchFunc(t, subject, func(listed SubjectToken, subject string) int {
		return strings.Compare(listed.Subject, subject)
	})
}

// GetToken returns the token of subject, or 0.
func (t SubjectTokens) GetToken(subject string) uint64 {
	if index, isFound := t.findIndex(subject); isFound {
		return t[index].Token
	}
	return 0
}

// GetLatest returns the highest token of any subject, or 0.
func (t SubjectTokens) GetLatest() (latest uint64) {
	for _, listed := range t {
		latest = max(latest, listed.Token)
	}
	return latest
}

// mergeTokens returns the list with each of updates replaced or inserted, and does not modify t.
func (t SubjectTokens) mergeTokens(updates SubjectTokens) SubjectTokens {
	if len(updates) == 0 {
		return t
	}
	merged := slices.Clone(t)
	for _, update := range updates {
		if index, isFound := merged.findIndex(update.Subject); isFound {
			merged[index] = update
		} else {
			merged = slices.Insert(merged, index, update)
		}
	}
	return merged
}
