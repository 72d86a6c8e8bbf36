package generator

import (
	"encoding/binary"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// idWordCount words of three letters hold 48 bits of a block's ID.
const idWordCount = 4

var blockFiller = strings.Repeat("abc ", 1024)

// appendPrompt appends request.PromptTokens words of bytesPerToken bytes. Each block of its prefix starts with its ID,
// and the rest with the request's number, so a prefix cache finds exactly the blocks that prompts of this run share.
func appendPrompt(b []byte, request *workload.Request, run history.RunID) []byte {
	prefix, remaining := &request.Prefix, request.PromptTokens
	for _, id := range prefix.BlockIDs {
		wordCount := min(prefix.BlockTokens, remaining)
		b = appendBlock(b, hashBlock(id, run, uint32(prefix.Repetition)), wordCount)
		remaining -= wordCount
	}
	return appendBlock(b, hashBlock(request.Request, run, 0), remaining)
}

func hashBlock(id uint64, run history.RunID, repetition uint32) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], id)
	return xxh3.HashSeed(encoded[:], uint64(run)<<32|uint64(repetition))
}

func appendBlock(b []byte, hash uint64, wordCount int) []byte {
	for range min(idWordCount, wordCount) {
		b = append(b, 'a'+byte(hash&15), 'a'+byte(hash>>4&15), 'a'+byte(hash>>8&15), ' ')
		hash >>= 12
	}
	return appendFiller(b, blockFiller, (wordCount-idWordCount)*bytesPerToken)
}
