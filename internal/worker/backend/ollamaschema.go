package backend

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// maxOllamaRepetitions is the largest count of a repetition that Ollama's grammar parser accepts.
	maxOllamaRepetitions = 2000
	// minOllamaGrammarBytes and maxOllamaGrammarBytes delimit the size of Ollama's buffer for a grammar.
	minOllamaGrammarBytes = 32 << 10
	maxOllamaGrammarBytes = 1 << 20
	// supportedEscapes are the characters that both servers accept after a backslash outside a class.
	supportedEscapes = `trn\"[]^$.()|{}*+?`
)

var (
	// builtInFormat matches the formats that have a rule of their own, which ignores minLength and maxLength.
	builtInFormat = regexp.MustCompile(`^(uuid[1-5]?|date|time|date-time)$`)
	hexEscape     = regexp.MustCompile(`^\\(x[[:xdigit:]]{2}|u[[:xdigit:]]{4}|U[[:xdigit:]]{8})`)
)

// checkOllamaFormat checks the schema in a chat's response_format, and pads it if its grammar needs that. Ollama
// truncates a grammar to four times the schema's length, within minOllamaGrammarBytes and maxOllamaGrammarBytes.
// Its runner crashes on any grammar that it cannot parse.
func (o *jsonObject) checkOllamaFormat() error {
	if !o.hasValue("response_format") {
		return nil
	}
	o.rewritePatterns("response_format", false)
	// Ollama uses this decoder, which matches keys in any letter case and merges repeated ones.
	var format struct {
		Type       string `json:"type"`
		JSONSchema *struct {
			Schema json.RawMessage `json:"schema"`
		} `json:"json_schema"`
	}
	if json.Unmarshal([]byte(o.getField("response_format")), &format) != nil {
		return errors.New(`the field "response_format" must be an object with a string "type" and an object "json_schema"`)
	}
	formatType := strings.ToLower(strings.TrimSpace(format.Type))
	if formatType != "text" {
		if err := o.prepareConstrainedSampling(); err != nil {
			return err
		}
	}
	if format.JSONSchema == nil || formatType != "json_schema" && formatType != "" {
		return nil
	}
	schema := string(format.JSONSchema.Schema)
	var checker schemaChecker
	checker.checkSchema(gjson.Parse(schema))
	paddingBytes := checker.grammarBytes/4 + 1 - len(schema)
	if checker.err != nil || formatType == "" || checker.grammarBytes < minOllamaGrammarBytes || paddingBytes <= 0 {
		return checker.err
	}
	o.setField("response_format", `{"type":"json_schema","json_schema":{"schema":`+strings.TrimSuffix(schema, "}")+
		`,"$comment":"`+strings.Repeat(" ", paddingBytes)+`"}}}`)
	return nil
}

// checkRepetitions fails if a bound exceeds maxCount. The converter reads an upper bound of MaxInt32 as none.
func checkRepetitions(schema map[string]any, lowerKeyword, upperKeyword string, maxCount float64) error {
	for _, keyword := range []string{lowerKeyword, upperKeyword} {
		if count, _ := schema[keyword].(float64); count > maxCount && (keyword == lowerKeyword || count != math.MaxInt32) {
			return fmt.Errorf("the schema's %q of %.0f exceeds the model server's limit of %.0f", keyword, count, maxCount)
		}
	}
	return nil
}

// checkOllamaPattern requires a pattern that checkPattern has accepted.
func checkOllamaPattern(pattern string) error {
	rest, hasStart := strings.CutPrefix(pattern, "^")
	rest, hasEnd := strings.CutSuffix(rest, "$")
	if !hasStart || !hasEnd {
		return nil // The converter reports an error of its own.
	}
	if strings.Contains(rest, "\x00") {
		return errors.New("it has a NUL character")
	}
	for rest != "" {
		token := rest[:max(measurePatternToken(rest), 1)]
		rest = rest[len(token):]
		var err error
		switch {
		case strings.HasPrefix(token, "(?"):
			err = fmt.Errorf(`it has the group %.20q, and only "(" is supported`, token)
		case token == "[^]":
			err = errors.New(`it has the class "[^]", which is not supported: write "."`)
		case token[0] == '[':
			err = checkEscapes(token, `trn\"[]`)
		case hexEscape.MatchString(token) && strings.IndexAny(rest[:min(len(rest), 1)], "*+?{") == 0:
			// The converter would repeat only the last digit.
			err = fmt.Errorf("it repeats %s, which is supported only within a class", token)
		case token[0] == '\\':
			err = checkEscapes(token, supportedEscapes)
		case token[0] == '{':
			counts, _ := parseRepetition(token)
			if counts.minimum > maxOllamaRepetitions ||
				counts.maximum > maxOllamaRepetitions && counts.maximum != math.MaxInt32 {
				err = fmt.Errorf("its %.30q exceeds the limit of %d repetitions", token, maxOllamaRepetitions)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEscapes fails if a backslash in text starts no hexadecimal escape and precedes none of supportedCharacters.
func checkEscapes(text, supportedCharacters string) error {
	for index := 0; index+1 < len(text); index++ {
		if text[index] != '\\' {
			continue
		}
		if strings.IndexByte(supportedCharacters, text[index+1]) < 0 && !hexEscape.MatchString(text[index:]) {
			return fmt.Errorf("its escape %.2s is not supported there: list the characters, as in [0-9./-]", text[index:])
		}
		index++
	}
	return nil
}
