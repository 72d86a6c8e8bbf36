// Package tinymodel generates a language model that real model servers load in milliseconds.
package tinymodel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
)

// GGUF value types.
const (
	ggufUint32  uint32 = 4
	ggufInt32   uint32 = 5
	ggufFloat32 uint32 = 6
	ggufString  uint32 = 8
	ggufArray   uint32 = 9
)

// ggufSection is a sequence of little-endian values.
type ggufSection struct {
	bytes.Buffer
	count uint64
}

func (s *ggufSection) writeValues(values ...any) {
	for _, value := range values {
		if text, isText := value.(string); isText {
			s.writeValues(uint64(len(text)), []byte(text))
		} else if err := binary.Write(s, binary.LittleEndian, value); err != nil {
			panic(err)
		}
	}
}

func (s *ggufSection) addEntry(values ...any) {
	s.count++
	s.writeValues(values...)
}

// BuildGGUF returns a GGUF file with a two-layer llama model of random
// weights. At temperature 0 it generates only letters, so it never stops by itself.
func BuildGGUF() []byte { return buildGGUF(nil) }

// BuildFixedLogitGGUF returns a model of the same shape that ignores its input. getLogit takes a token's byte, or
// -1 for the end of the text.
func BuildFixedLogitGGUF(getLogit func(character int) float32) []byte { return buildGGUF(getLogit) }

func buildGGUF(getLogit func(character int) float32) []byte {
	const width, hiddenWidth, layerCount, alignment = 64, 128, 2, 32
	const endToken = 2
	tokens, tokenTypes := []any{"<unk>", "<s>", "</s>"}, []int32{2, 3, 3}
	for value := range 256 {
		tokens, tokenTypes = append(tokens, fmt.Sprintf("<0x%02X>", value)), append(tokenTypes, 6)
	}
	firstLetter := len(tokens)
	for letter := 'a'; letter <= 'z'; letter++ {
		tokens, tokenTypes = append(tokens, string(letter)), append(tokenTypes, 1)
	}
	tokenCount := uint64(len(tokens))

	var metadata, tensors, weights, file ggufSection
	metadata.addEntry("general.architecture", ggufString, "llama")
	dimensions := map[string]uint32{
		"context_length": 65536, "embedding_length": width, "feed_forward_length": hiddenWidth,
		"block_count": layerCount, "attention.head_count": 2,
	}
	for name, value := range dimensions {
		metadata.addEntry("llama."+name, ggufUint32, value)
	}
	metadata.addEntry("llama.attention.layer_norm_rms_epsilon", ggufFloat32, float32(1e-5))
	metadata.addEntry("tokenizer.ggml.model", ggufString, "llama")
	metadata.addEntry("tokenizer.ggml.token_type", ggufArray, ggufInt32, tokenCount, tokenTypes)
	metadata.addEntry(append([]any{"tokenizer.ggml.tokens", ggufArray, ggufString, tokenCount}, tokens...)...)

	random := rand.New(rand.NewPCG(1, 1))
	addTensor := func(name string, shape ...uint64) {
		const float32Tensor uint32 = 0
		tensors.addEntry(name+".weight", uint32(len(shape)), shape, float32Tensor, uint64(weights.Len()))
		size := uint64(1)
		for _, length := range shape {
			size *= length
		}
		values := make([]float32, size)
		for index := range values {
			switch token := index / width; {
			case strings.HasSuffix(name, "norm"), getLogit != nil && name == "token_embd":
				values[index] = 1
			case getLogit != nil:
				if name == "output" && token >= endToken && token < firstLetter {
					values[index] = getLogit(token-endToken-1) / width
				}
			case name != "output" || token >= firstLetter:
				values[index] = float32(random.NormFloat64() * 0.1)
			}
		}
		weights.writeValues(values)
	}
	addTensor("token_embd", width, tokenCount)
	addTensor("output_norm", width)
	addTensor("output", width, tokenCount)
	for layer := range layerCount {
		prefix := fmt.Sprintf("blk.%d.", layer)
		for _, name := range []string{"attn_q", "attn_k", "attn_v", "attn_output"} {
			addTensor(prefix+name, width, width)
		}
		addTensor(prefix+"attn_norm", width)
		addTensor(prefix+"ffn_norm", width)
		addTensor(prefix+"ffn_gate", width, hiddenWidth)
		addTensor(prefix+"ffn_up", width, hiddenWidth)
		addTensor(prefix+"ffn_down", hiddenWidth, width)
	}
	file.writeValues([]byte("GGUF"), uint32(3), tensors.count, metadata.count, metadata.Bytes(), tensors.Bytes())
	file.writeValues(make([]byte, -file.Len()&(alignment-1)), weights.Bytes())
	return file.Bytes()
}
