package backend

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestAmbiguousPatternKeepsLlamaCppLive(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, time.Second)
	runPattern := func(pattern string) protocol.Result {
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","max_tokens":1,"json_schema":{"type":"string","pattern":`+strconv.Quote(pattern)+`}}`))
		return result
	}
	for _, pattern := range []string{
		`^((((a?){40}){40}){40}){40}b$`, `^((a?){40}){40}b$`, `^(a?){1000}b$`, `^((a{1,20}){1,20}){1,20}b$`,
		`^((a|){40}){40}$`, `^(((a|aa){30}){30}){30}$`, `^(([^b]{1,20}.){1,20}){1,20}$`, `^((a?){1000}$`,
		`^b` + strings.Repeat(`a?`, 200) + `$`, `^` + strings.Repeat(`(`, 20) + `a?` + strings.Repeat(`){2000}`, 20) + `$`,
	} {
		result := runPattern(pattern)
		require.Contains(t, string(result.Body), "too many ways", pattern)
		require.EqualValues(t, 400, result.Outcome.BackendStatus, pattern)
		require.False(t, result.Outcome.Billed, pattern)
	}
	const octet, group = `(25[0-5]|2[0-4][0-9]|[01]?[0-9][0-9]?)`, `[0-9a-fA-F]{1,4}`
	for _, pattern := range []string{
		`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.){1,127}[a-z]{2,63}$`, `^(` + octet + `\.){3}` + octet + `$`,
		`^[a-zA-Z0-9._%+-]{1,64}@[a-zA-Z0-9.-]{1,255}\.[a-zA-Z]{2,63}$`, `^([^ ]+ *){1,200}$`, `^.{1,1000}\.(png|jpe?g)$`,
		`^((` + group + `:){7}` + group + `|(` + group + `:){1,7}:|(` + group + `:){1,4}(:` + group + `){1,3})$`,
		`^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?$`, `^(/[^/]{1,255}){1,100}/?$`,
		`^https?://(www\.)?[-a-z0-9@:%._+~#=]{1,256}\.[a-z0-9]{1,6}([-a-z0-9@:%_+.~#?&/=]*)$`, `^(.{0,120}\n){1,500}$`,
		`^(.{1,80}\n?){1,20}$`, `^([a-z0-9_]{1,32},?){1,50}$`,
	} {
		result := runPattern(pattern)
		assert.True(t, result.Outcome.Billed, "%s: %s", pattern, result.Body)
	}
}

func TestPatternWithManyEmptyPathsIsRefused(t *testing.T) {
	for _, isLlamaCpp := range []bool{false, true} {
		checker := schemaChecker{isLlamaCpp: isLlamaCpp}
		for _, pattern := range []string{
			`^(a?|b?){40}$`, `^x(a?|b?){0,40}y$`, `^((a?)?){40}$`, `^(a||){40}$`, `^((a?){0,5}){12}$`,
			`^((|){1999}){1999}$`, `^(($|){1999}){1999}$`, `^((){1999}){1999}$`, `^((a{0}){1999}){1999}$`,
			`^(x(|){4}(|){4})((|){4}(|){4}y)$`, `^((a?|b?){8}x(c?|d?){8})*$`, `^` + strings.Repeat(`(a?|b?)`, 40) + `$`,
		} {
			assert.ErrorIs(t, checker.checkPattern(rewritePattern(pattern)), errAmbiguousPattern, pattern)
		}
	}
}

func TestPatternWithFewEmptyPathsIsAccepted(t *testing.T) {
	for _, pattern := range []string{
		`^(a?|b){40}$`, `^(a?|$){40}$`, `^(a?|b?){8}$`, `^(a?){0,100}$`, `^(([a-z]*|[0-9]*),){1,500}$`, `^(.*\n?){1,40}$`,
		`^([a-z]*)?( *)?([0-9]*)?()?$`, `^([a-z]*(,|$))+$`, `^(.*(\n|$))+$`,
	} {
		assert.NoError(t, new(schemaChecker).checkPattern(rewritePattern(pattern)), pattern)
	}
}

// emptyPathPatterns have 5,184 to 28,672 empty paths.
var emptyPathPatterns = []string{
	`^((.*)?\n?){1,10}$`, `^(([0-9]*)?,?){1,10}$`, `^([A-Z]?|[0-9]?){6,12}$`, `^(([a-z]* ?){0,5},?){0,4}$`,
}

func TestLimitOfEmptyPathsDependsOnTheServer(t *testing.T) {
	ollama, llamaCpp := schemaChecker{}, schemaChecker{isLlamaCpp: true}
	for _, pattern := range append([]string{`^(.*?\s*){1,10}$`, `^(\d*?,?){1,10}$`}, emptyPathPatterns...) {
		assert.NoError(t, llamaCpp.checkPattern(rewritePattern(pattern)))
	}
	require.NoError(t, ollama.checkPattern(`^([a-z]? ?){0,20}([0-9]? ?){0,20}$`))
	require.NoError(t, ollama.checkPattern(`^(a?|b?){9}$`))
	require.ErrorIs(t, ollama.checkPattern(`^(a?|b?){10}$`), errAmbiguousPattern)
	require.ErrorIs(t, llamaCpp.checkPattern(`^(a?|b?){15}$`), errAmbiguousPattern)
	require.ErrorIs(t, llamaCpp.checkPattern(`^(a`+strings.Repeat("|", 2000)+`)$`), errAmbiguousPattern)
}

func TestPatternWithManyEmptyTermsIsRefused(t *testing.T) {
	for _, checker := range []schemaChecker{{}, {isLlamaCpp: true}} {
		for _, term := range []string{`()`, `(?:)`, `(())`, `a{0}`, `(a){0,0}`, `((?=a))`} {
			require.NoError(t, checker.checkPattern(`^(.?`+term+`){100}$`))
			require.ErrorIs(t, checker.checkPattern(`^(.?`+strings.Repeat(term, 2000)+`){100}$`), errTooManyEmptyTerms)
		}
	}
}

func TestOllamaGetsNoLoopWithManyEmptyPaths(t *testing.T) {
	for _, pattern := range []string{`^(.+(.*(.?.?){0,2}){0,6}|.{2}|.?.)*$`, `^(.*.+|.+((.?.*|.{0,10}.*)?|){5})*$`} {
		assert.ErrorIs(t, new(schemaChecker).checkPattern(rewritePattern(pattern)), errAmbiguousPattern, pattern)
	}
}

func TestRepetitionOfDeeplyNestedGroupsIsRefused(t *testing.T) {
	nestTerm := func(term string, depth int) string {
		return strings.Repeat("(", depth) + term + strings.Repeat(")", depth)
	}
	for _, checker := range []schemaChecker{{}, {isLlamaCpp: true}} {
		for _, term := range []string{nestTerm(".?", 30), "(" + nestTerm(".", 30) + "?)"} {
			require.ErrorIs(t, checker.checkPattern(rewritePattern("^"+term+"{100}$")), errAmbiguousPattern)
		}
		require.NoError(t, checker.checkPattern("^"+nestTerm(".?", 5)+"{100}$"))
		require.NoError(t, checker.checkPattern("^"+nestTerm(".", 60)+"{1,1999}$"))
	}
}

func TestManyAlternativesAfterAnAmbiguousTermAreRefused(t *testing.T) {
	var numbers []string
	for number := range 500 {
		numbers = append(numbers, strconv.Itoa(number))
	}
	list := "(" + strings.Join(numbers, "|") + ")"
	for _, checker := range []schemaChecker{{}, {isLlamaCpp: true}} {
		require.ErrorIs(t, checker.checkPattern(`^([a-z]*){100}`+list+`$`), errAmbiguousPattern)
		require.NoError(t, checker.checkPattern(`^[a-z]{0,1000}`+list+`$`))
		require.NoError(t, checker.checkPattern(`^([a-z]+ ?){1,10}`+list+`$`))
	}
	emptyAlternatives := `^(.?){50}(` + strings.Repeat("|", 500) + `)(.?){50}$`
	require.ErrorIs(t, new(schemaChecker).checkPattern(emptyAlternatives), errAmbiguousPattern)
}

func formatPatternSchemas(patterns ...string) (schemas []string) {
	for _, pattern := range patterns {
		schemas = append(schemas, `{"pattern":`+strconv.Quote(pattern)+`}`)
	}
	return schemas
}

func TestChainOfQuantifiersKeepsLlamaCppLive(t *testing.T) {
	t.Parallel()
	checkLlamaServerSchemas(t, formatPatternSchemas(`^a{2}{3}?$`, `^`+strings.Repeat(`a{1}`, 100)+`$`),
		formatPatternSchemas(`^.`+strings.Repeat(`{1}`, 100_000)+`$`, `^\d`+strings.Repeat(`{1}(?=a)`, 100)+`$`))
}

// With their grammars, the last three accepted patterns would stall the server before its first token.
func TestLlamaCppGetsAWordListWithAShorthandClass(t *testing.T) {
	t.Parallel()
	const slowTerm = `((((a?){40}){40}){40}){40}`
	checkLlamaServerSchemas(t, formatPatternSchemas(
		`^(\S{1,30}\s?){1,100}$`, `^(\w{1,30}\s?){1,100}$`, `^(\w+?\s?)+$`,
		`^`+slowTerm+`\d$`, `^`+slowTerm+`[^\\\W]$`, `^\D?`+slowTerm+`$`,
	), formatPatternSchemas(
		`^`+slowTerm+`\d{0}$`, `^`+slowTerm+`(?=\d)$`, `^`+slowTerm+`\\d$`, `^`+slowTerm+`[\\d]$`,
		`^`+slowTerm+`[a\-]$`, `^*\d$`, `^\d]$`,
	))
}

func TestQuantifierAfterASkippedGroupRepeatsTheWholeLiteral(t *testing.T) {
	checker := schemaChecker{isLlamaCpp: true}
	for _, term := range []string{`a\.(?=x)?`, `a\.(?i)?`, `a"(?#)(?!x){0,1}`} {
		assert.ErrorIs(t, checker.checkPattern(rewritePattern("^("+term+"){1000}b$")), errAmbiguousPattern, term)
	}
	for _, term := range []string{`a(?=x)\.?`, `ab(?=x)?`, `a[.](?=x)?`} {
		assert.NoError(t, checker.checkPattern(rewritePattern("^("+term+"){1000}b$")), term)
	}
}
