package batching

import "github.com/zeebo/xxh3"

// maxTokenBytes makes a word of up to five letters, with the space after it, one token.
const maxTokenBytes = 6

// Prompt is what an Engine knows of a prompt.
type Prompt struct {
	// Tokens is at least 1.
	Tokens int
	// Hashes has one entry for each full block, which identifies all tokens up to the block's end.
	Hashes []uint64
}

// Tokenizer builds a Prompt from its parts. Copies of one that is still empty are independent.
type Tokenizer struct {
	prompt      Prompt
	blockTokens int
	hash        uint64
}

// NewTokenizer returns a tokenizer for Config.BlockTokens. Prompts with different tenants share no block.
func NewTokenizer(blockTokens int, tenant uint64) Tokenizer {
	return Tokenizer{blockTokens: blockTokens, hash: xxh3.HashStringSeed("tenant", tenant)}
}

// AddLabel adds text that distinguishes prompts but has no tokens, such as a role or a salt.
func (t *Tokenizer) AddLabel(text string) { t.hash = xxh3.HashStringSeed(text, t.hash) }

// AddToken adds one token of any length, such as a token ID or an image.
func (t *Tokenizer) AddToken(text string) { t.addTokens(text, 1) }

// AddText adds text. A token ends after a space or a control character, or after maxTokenBytes.
func (t *Tokenizer) AddText(text string) {
	for len(text) > 0 {
		end, count := 0, 0
		for missingCount := t.blockTokens - t.prompt.Tokens%t.blockTokens; count < missingCount && end < len(text); count++ {
			limit := min(end+maxTokenBytes, len(text))
			for end++; end < limit && text[end-1] > ' '; {
				end++
			}
		}
		t.addTokens(text[:end], count)
		text = text[end:]
	}
}

// addTokens requires that the count tokens of text fit in the current block.
func (t *Tokenizer) addTokens(text string, count int) {
	t.AddLabel(text)
	if t.prompt.Tokens += count; t.prompt.Tokens%t.blockTokens == 0 {
		t.prompt.Hashes = append(t.prompt.Hashes, t.hash)
	}
}

// GetPrompt returns the prompt. An empty one has 1 token.
func (t *Tokenizer) GetPrompt() Prompt {
	return Prompt{Tokens: max(t.prompt.Tokens, 1), Hashes: t.prompt.Hashes}
}
