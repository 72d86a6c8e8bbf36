// Command batching validates the simulator's batching engine (journal/batching-simulator.md). It prints the latencies
// of closed loops and, with -trace, the cache hit rates on a trace in the format of Mooncake's JSON Lines files.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

// traceBlockTokens is the part of a prompt that one of a trace's hash_ids identifies.
const traceBlockTokens = 512

func main() {
	profile := flag.String("profile", "8b-h100", batching.ListProfiles())
	tracePath := flag.String("trace", "", "JSON Lines `file` with timestamp, input_length, output_length and hash_ids")
	flag.Parse()
	config, err := batching.NewConfig(*profile, 256)
	if err != nil {
		log.Fatal(err)
	}
	if *tracePath == "" {
		printLatencies(config)
	} else if err := printHitRates(config, *tracePath); err != nil {
		log.Fatal(err)
	}
}

func printLatencies(config batching.Config) {
	withoutContext := config
	withoutContext.Costs.AttentionPair, withoutContext.Costs.ContextToken = 0, 0
	fmt.Println("prompt/output clients | first token ms, between tokens ms, tokens/s | the same without context terms")
	for _, size := range [][2]int{{200, 200}, {1000, 1000}, {5000, 500}} {
		for _, clientCount := range []int{1, 5, 25, 50, 100, 150, 200, 250} {
			fmt.Printf("%d/%d %d | %s | %s\n", size[0], size[1], clientCount,
				runClosedLoop(config, clientCount, size[0], size[1]), runClosedLoop(withoutContext, clientCount, size[0], size[1]))
		}
	}
}

// runClosedLoop returns the means of 10 requests of each client. The clients start together, and share no prefix.
func runClosedLoop(config batching.Config, clientCount, promptTokens, outputTokens int) string {
	engine, requestCount, startedCount := batching.NewEngine(config), 10*clientCount, 0
	var now, firstTokenSum, totalSum time.Duration
	startRequest := func() {
		startedCount++
		engine.AddSequence(
			&batching.Sequence{Owner: now, Prompt: batching.Prompt{Tokens: promptTokens}, OutputTokens: outputTokens},
		)
	}
	for range clientCount {
		startRequest()
	}
	for !engine.IsIdle() {
		now += engine.StartStep()
		for _, sequence := range engine.FinishStep() {
			elapsed := now - sequence.Owner.(time.Duration)
			if sequence.GetGeneratedTokens() == 1 {
				firstTokenSum += elapsed
			}
			if sequence.IsFinished() {
				if totalSum += elapsed; startedCount < requestCount {
					startRequest()
				}
			}
		}
	}
	count := float64(requestCount)
	return fmt.Sprintf("%.1f, %.2f, %.0f", firstTokenSum.Seconds()*1000/count,
		(totalSum-firstTokenSum).Seconds()*1000/count/float64(outputTokens-1), count*float64(outputTokens)/now.Seconds())
}

type traceRow struct {
	TimestampMS  int      `json:"timestamp"`
	PromptTokens int      `json:"input_length"`
	OutputTokens int      `json:"output_length"`
	HashIDs      []uint64 `json:"hash_ids"`
}

// buildText returns a prompt in which each block starts with a word for its ID.
func (r *traceRow) buildText() string {
	var text strings.Builder
	for index, id := range r.HashIDs {
		if tokenCount := min(r.PromptTokens-index*traceBlockTokens, traceBlockTokens); tokenCount > 0 {
			text.WriteString(strconv.FormatUint(id, 36) + " " + strings.Repeat("word ", tokenCount-1))
		}
	}
	return text.String()
}

func readTrace(path string) (rows []traceRow, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var row traceRow
		if err := decoder.Decode(&row); err != nil {
			return nil, fmt.Errorf("%s: row %d: %w", path, len(rows)+1, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func printHitRates(config batching.Config, path string) error {
	rows, err := readTrace(path)
	if err != nil {
		return err
	}
	for _, memoryTokens := range []int{1 << 30, 64 * config.MemoryTokens, 16 * config.MemoryTokens, config.MemoryTokens} {
		for _, blockTokens := range []int{batching.DefaultBlockTokens, 128, traceBlockTokens} {
			config.MemoryTokens, config.BlockTokens = memoryTokens, blockTokens
			if err := replayTrace(config, rows); err != nil {
				return err
			}
		}
	}
	return nil
}

func replayTrace(config batching.Config, rows []traceRow) error {
	engine, sequences := batching.NewEngine(config), make([]batching.Sequence, len(rows))
	var now time.Duration
	runUntil := func(end time.Duration) {
		for ; now < end && !engine.IsIdle(); engine.FinishStep() {
			now += engine.StartStep()
		}
		now = max(now, end)
	}
	for index, row := range rows {
		runUntil(time.Duration(row.TimestampMS) * time.Millisecond)
		tokenizer := batching.NewTokenizer(config.BlockTokens, 0)
		tokenizer.AddText(row.buildText())
		sequences[index] = batching.Sequence{Prompt: tokenizer.GetPrompt(), OutputTokens: max(row.OutputTokens, 1)}
		if tokenCount := sequences[index].Prompt.Tokens; tokenCount != row.PromptTokens ||
			tokenCount+row.OutputTokens > config.GetMaxTokens() {
			return fmt.Errorf(
				"row %d has a prompt of %d tokens, expected its input_length, within the context",
				index+1,
				tokenCount,
			)
		}
		engine.AddSequence(&sequences[index])
	}
	runUntil(1<<63 - 1)
	var promptTokens, cachedTokens int
	for index := range sequences {
		promptTokens += sequences[index].Prompt.Tokens
		cachedTokens += sequences[index].GetCachedTokens()
	}
	fmt.Printf("memory %d, block %d: %.2f%% of %d prompt tokens cached, %d preemptions\n", config.MemoryTokens,
		config.BlockTokens, 100*float64(cachedTokens)/float64(promptTokens), promptTokens, engine.Counters.Preemptions)
	return nil
}
