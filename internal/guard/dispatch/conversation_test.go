package dispatch

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const blockTokens = 512

var conversationsFlag = flag.String("conversations", "", "Mooncake's JSON Lines, for BenchmarkTracePlacement")

// turn is a request of a conversation. Equal Blocks have equal text, and follow equal blocks.
type turn struct {
	PromptTokens uint32   `json:"input_length"`
	OutputTokens uint32   `json:"output_length"`
	Blocks       []uint32 `json:"hash_ids"`
}

// getPrefixHashes models a gateway, for 4 bytes in each token.
func (t *turn) getPrefixHashes() (prefixes protocol.PrefixHashes) {
	if t.Blocks != nil {
		prefixes.Level = protocol.GetPrefixLevel(4 * int(t.PromptTokens))
	}
	for index := range prefixes.GetCount() {
		boundary := prefixes.GetPrefixBytes(index)
		prefixes.Hashes[index] = uint32(rand.NewPCG(uint64(t.Blocks[boundary/(4*blockTokens)-1]), uint64(boundary)).Uint64())
	}
	return prefixes
}

func buildBlockText(blocks []uint32, tokenCount int) string {
	var text strings.Builder
	for index, block := range blocks {
		if count := min(blockTokens, tokenCount-index*blockTokens); count > 0 {
			fmt.Fprintf(&text, "%05x %s", block, strings.Repeat("a ", count-1))
		}
	}
	return text.String()
}

// newConversations interleaves conversationCount conversations of about turnCount turns, which all start with
// sharedBlockCount blocks. Each turn adds 1 to maxAddedBlocks.
func newConversations(conversationCount, turnCount, sharedBlockCount, maxAddedBlocks int) func(*rand.Rand) turn {
	var lastBlock uint32
	extend := func(blocks []uint32, count int) []uint32 {
		blocks = slices.Clip(blocks)
		for range count {
			lastBlock++
			blocks = append(blocks, lastBlock)
		}
		return blocks
	}
	shared := extend(nil, sharedBlockCount)
	conversations := slices.Repeat([][]uint32{shared}, conversationCount)
	return func(random *rand.Rand) turn {
		blocks := &conversations[random.IntN(conversationCount)]
		if random.IntN(turnCount) == 0 {
			*blocks = shared
		}
		*blocks = extend(*blocks, 1+random.IntN(maxAddedBlocks))
		return turn{uint32(len(*blocks) * blockTokens), drawLogNormal(random, 200, 0.8, 1000), *blocks}
	}
}

// measureCaching returns the cached share of the completions' prompt tokens, and that of an infinite cache for each
// tenant, which has every earlier completion's prompt.
func measureCaching(c *cluster) (share, bound float64) {
	var total float64
	seen := map[[2]uint32]bool{}
	for _, r := range c.requests {
		if !r.closed || r.outcome.Cause != protocol.CodeNone {
			continue
		}
		total += float64(r.promptTokens)
		share += float64(r.outcome.CachedTokens)
		for index, block := range r.blocks {
			key := [2]uint32{uint32(r.tenant.id), block}
			if seen[key] {
				bound += float64(max(min(blockTokens, int(r.promptTokens)-index*blockTokens), 0))
			}
			seen[key] = true
		}
	}
	return share / total, bound / total
}

func loadTurns(b *testing.B) (turns []turn) {
	if *conversationsFlag == "" {
		b.Skip("needs -conversations")
	}
	data, err := os.ReadFile(*conversationsFlag)
	require.NoError(b, err)
	for decoder := json.NewDecoder(bytes.NewReader(data)); decoder.More(); {
		var next turn
		require.NoError(b, decoder.Decode(&next))
		next.PromptTokens, next.OutputTokens = min(next.PromptTokens, 120_000), min(max(next.OutputTokens, 1), 2000)
		turns = append(turns, next)
	}
	return turns
}

// BenchmarkTracePlacement replays a trace once on 64 batching workers, in virtual time.
func BenchmarkTracePlacement(b *testing.B) {
	turns := loadTurns(b)
	for _, rates := range [][2]float64{{70, 0}, {40, 30}, {40, 300}} {
		b.Run(fmt.Sprintf("assured=%v,best-effort=%v", rates[0], rates[1]), func(b *testing.B) {
			load := batchingLoads["long conversations"]
			s := newBatchingScenario(load, 0)
			s.workers, s.runTime = 64, toDuration(0.98*float64(len(turns))/(rates[0]+rates[1]/2))
			s.tenants[0].floorRPS = uint32(1.5 * rates[0])
			for index := range s.tenants {
				next := 0
				s.tenants[index].rate = rates[index]
				s.tenants[index].drawTurn = func(*rand.Rand) turn {
					next++
					return turns[(next-1)%len(turns)]
				}
			}
			c := s.run()
			share, bound := measureCaching(c)
			b.Logf("cached %.1f%% of %.1f%% (%.1f%%); %+v; %d rejections; best-effort %+v", 100*share, 100*bound,
				100*share/bound, measureStreams(c, load.deadline), c.rejections, c.tenantResults[1])
		})
	}
}
