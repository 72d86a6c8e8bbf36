package gateway

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// prefixKeyLabel separates the key of the prefix hashes from the hash of the API key, which the guards have.
const prefixKeyLabel = "floorguard prefix key\x00"

// setPrefixHashes describes the start of a generation's prompt, unless that is short.
func (x *exchange) setPrefixHashes(summary *bodySummary) {
	if len(summary.system)+len(summary.prompt) >= protocol.MinPrefixBytes && x.Endpoint.GetAPI().Generates() {
		x.Attempt.Prefixes = hashPrefixes(x.readAPIKey(), summary)
	}
}

// hashPrefixes reads the prompt once with a fast hash, and passes each result through SHA-256 with apiKey. Every
// gateway gets the same hashes, and a guard, which stores no API key, cannot test a guess of a prompt against them.
// A prompt_cache_key separates the hashes from those of other keys, and the last hash then depends on no prompt.
func hashPrefixes(apiKey []byte, summary *bodySummary) protocol.PrefixHashes {
	systemBytes := len(summary.system)
	prefixes := protocol.PrefixHashes{Level: protocol.GetPrefixLevel(systemBytes + len(summary.prompt))}
	var buffer [128]byte
	key := sha256.Sum256(append(append(buffer[:0], prefixKeyLabel...), apiKey...))
	scope := xxh3.HashStringSeed(summary.promptCacheKey, xxh3.HashString(summary.model))
	sign := func(digest uint64) uint32 {
		sum := sha256.Sum256(binary.LittleEndian.AppendUint64(append(buffer[:0], key[:]...), digest))
		return binary.LittleEndian.Uint32(sum[:])
	}
	digest, start := scope, 0
	for index := int(prefixes.Level) - 1; index >= 0; index-- {
		end := prefixes.GetPrefixBytes(index)
		if start < systemBytes {
			digest = xxh3.HashStringSeed(summary.system[start:min(end, systemBytes)], digest)
		}
		if end > systemBytes {
			digest = xxh3.HashStringSeed(summary.prompt[max(start-systemBytes, 0):end-systemBytes], digest)
		}
		start = end
		if index < protocol.MaxPrefixHashes {
			prefixes.Hashes[index] = sign(digest)
		}
	}
	if summary.promptCacheKey != "" {
		prefixes.Hashes[prefixes.GetCount()-1] = sign(scope)
	}
	return prefixes
}
