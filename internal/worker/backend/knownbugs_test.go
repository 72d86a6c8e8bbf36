package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestHangOfAFullServerWithoutCountersIsFound(t *testing.T) {
	t.Parallel()
	const reason = "the hung server is still live"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		server, config := startEngine(t, "")
		f := startFixture(t, config, 1, 0)
		server.isFrozen.Store(true)
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		require.Eventually(t, func() bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return f.host.GetHealth(f.backend.worker) == protocol.WorkerUnhealthy
		}, detectionTime, time.Millisecond, reason)
	})
}

func TestPromptBeyondTheLoadTimeoutKeepsOllamaLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Condition satisfied", func(t *testing.T) {
		server, config := startEngine(t, "/api/ps")
		f := startFixture(t, config, 2, 0)
		f.submitRequest(protocol.EndpointChatCompletions, `{"prompt":"`+strings.Repeat("a", 1<<20)+`"}`)
		server.isFrozen.Store(true) // Ollama generates nothing while it reads a prompt, even a closed one.
		f.requireHealthyFor(30 * time.Second)
	})
}

func TestServerThatClosesAndContinuesKeepsItsSlot(t *testing.T) {
	t.Parallel()
	const reason = "the server runs more requests than --slots"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var runningCount atomic.Int64
		f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			readBody(request)
			runningCount.Add(1) // The engine goes on after the handler has returned.
			writeFlushed(writer, tokenEvent)
			<-request.Context().Done()
		}, nil), 1, 10*time.Millisecond)
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		f.cancelRequest(id)
		f.waitForResult(id)
		f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		require.Never(t, func() bool { return runningCount.Load() > 1 }, 30*time.Second, time.Millisecond, reason)
	})
}

func TestAmbiguousRecursiveSchemaKeepsLlamaCppLive(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "when the machine needs over 6 s for a token", func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		// Each "[" multiplies the server's parses by the count of the alternatives.
		const list = `{"items":{"$ref":"#/$defs/a"},"minItems":1}`
		f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":9,"json_schema":`+
			`{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[`+strings.Repeat(list+",", 23)+list+`]}}}}`)
		f.requireHealthyFor(15 * time.Second)
	})
}

func TestSilentStreamOfLlamaCppStopsWithinTheCancelDelay(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "unless the close comes just before the server's poll", func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		// Token 229 is a lead byte, for which the server writes no event.
		id := f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","max_tokens":60000,"stream":true,"logit_bias":{"229":100}}`)
		require.Eventually(t, func() bool { return countBusySlots(t, f) == 1 }, 10*time.Second, 100*time.Millisecond)
		start := time.Now()
		f.cancelRequest(id)
		f.waitUntil("a free slot", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
		require.Less(t, time.Since(start), f.backend.worker.CancelDelay+slowCancelDelay)
	})
}

func TestCancelDelayIsMeasuredAgainAfterALongOverload(t *testing.T) {
	t.Parallel()
	const reason, delay = "the cancel delay of the overload remains", 400 * time.Millisecond
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var handler atomic.Value
		handler.Store(serveSlots(delay, 0))
		config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: func(w http.ResponseWriter, r *http.Request) {
			handler.Load().(http.HandlerFunc)(w, r)
		}})
		config.MeasureCancelDelay = true
		f := startFixture(t, config, 2, time.Hour)
		initialDelay := f.backend.worker.CancelDelay
		handler.Store(serveSlots(0, 0))
		require.Eventually(t, func() (hasChanged bool) {
			f.Update(func(protocol.Time, *core.Host) { hasChanged = f.backend.worker.CancelDelay != initialDelay })
			return hasChanged
		}, 10*time.Second, 10*time.Millisecond, reason)
	})
}

func TestCachedPromptDoesNotHoldAClosedSlot(t *testing.T) {
	t.Parallel()
	const reason = "the slot is held for the time of an uncached prompt"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.Less(t, cancelUnaryChat(t, protocol.RequestSize{PromptTokens: 2000}, 0), 2*time.Second, reason)
	})
}

func TestLongPromptFailsNoOtherRequestInAUnifiedCache(t *testing.T) {
	t.Parallel()
	const reason = "a best-effort prompt has failed a conforming request"
	knownbug.ExpectIntermittentFailure(t, "if the prompt arrives before the stream's end", func(t *testing.T) {
		config, _ := startLlamaServer(t, "--kv-unified", "--ctx-size", "2048")
		f := startFixture(t, config, 2, time.Second)
		f.priority = protocol.PriorityConforming
		id := f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":2000,"stream":true}`)
		f.waitUntil("20 tokens", func() bool { return strings.Count(f.replies.Streams[id], "data: ") > 20 })
		f.priority = protocol.PriorityBestEffort
		f.submitRequest(protocol.EndpointCompletions, `{"max_tokens":1,"prompt":"`+strings.Repeat("b", 2030)+`"}`)
		result, _ := f.waitForResult(id)
		require.True(t, result.Outcome.Billed, "%s: %s", reason, result.Body)
	})
}

func TestPromptOfAnotherWorkerOnTheSameOllamaIsNoHang(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Condition satisfied", func(t *testing.T) {
		server, config := startEngine(t, "")
		config.URL = startMock(t, server.serveJob, map[string]http.HandlerFunc{
			"/api/ps": server.serveProgress, probeRoute: server.serveProbe,
			"/api/embed": func(http.ResponseWriter, *http.Request) {}, // The runner answers its health check.
		}).URL
		config.LoadTimeout = time.Minute
		f := startFixture(t, config, 2, 0)
		f.Update(func(protocol.Time, *core.Host) { f.backend.serverSlots = 2 }) // as measured on a real server
		server.isFrozen.Store(true)
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		f.requireHealthyFor(30 * time.Second)
	})
}

const toolCallTemplate = "" +
	"{%- if tools %}{{- '<|im_start|>system\\n# Tools\\n<tools>' }}{%- for tool in tools %}{{- '\\n' }}" +
	"{{- tool | tojson }}{%- endfor %}{{- '\\n</tools>\\n<tool_call>\\n{\"name\": <function-name>, \"argum" +
	"ents\": <args-json-object>}\\n</tool_call><|im_end|>\\n' }}{%- endif %}\n{%- for message in message" +
	"s %}\n{%- if message.role != \"tool\" and not message.tool_calls %}{{- '<|im_start|>' + message.ro" +
	"le + '\\n' + message.content + '<|im_end|>\\n' }}\n{%- elif message.role == \"assistant\" %}{{- '<|i" +
	"m_start|>' + message.role }}{%- if message.content %}{{- '\\n' + message.content }}{%- endif %}\n" +
	"{%- for tool_call in message.tool_calls %}{%- if tool_call.function is defined %}{%- set tool_c" +
	"all = tool_call.function %}{%- endif %}{{- '\\n<tool_call>\\n{\"name\": \"' }}{{- tool_call.name }}{" +
	"{- '\", \"arguments\": ' }}{{- tool_call.arguments | tojson }}{{- '}\\n</tool_call>' }}{%- endfor %" +
	"}{{- '<|im_end|>\\n' }}\n{%- else %}{{- '<|im_start|>user\\n<tool_response>\\n' + message.content +" +
	" '\\n</tool_response><|im_end|>\\n' }}{%- endif %}\n{%- endfor %}\n{%- if add_generation_prompt %}{" +
	"{- '<|im_start|>assistant\\n' }}{%- endif %}"

func TestLlamaCppGetsAPatternForWordsOfAMinimumLength(t *testing.T) {
	const reason = "a pattern that the server can serve is refused"
	var codes []string
	for index := range 250 {
		codes = append(codes, fmt.Sprintf("%c%c", 'A'+index/25, 'A'+index%25))
	}
	for name, pattern := range map[string]string{
		"100 words":              `^([a-z]{2,30} ?){1,100}$`,
		"50 words and 50 codes":  `^([a-z]{2,20} ?){1,50}(` + strings.Join(codes[:50], "|") + `)$`,
		"50 words and 250 codes": `^([a-z]+ ?){1,50}(` + strings.Join(codes, "|") + `)$`,
		"5 words and 250 codes":  `^([a-z]{1,30} *){1,5}(` + strings.Join(codes, "|") + `)$`,
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, reason, func(t *testing.T) {
				checker := schemaChecker{isLlamaCpp: true}
				require.NoError(t, checker.checkPattern(rewritePattern(pattern)), reason)
			})
		})
	}
}

func TestLlamaCppGetsAWordListWithEscapedPunctuation(t *testing.T) {
	knownbug.ExpectFailure(t, errAmbiguousPattern.Error(), func(t *testing.T) {
		for _, pattern := range []string{`^([a-z0-9\-]{1,63}\.?){1,127}$`, `^([a-z]{1,30}\/?){1,100}$`} {
			checker := schemaChecker{isLlamaCpp: true}
			assert.NoError(t, checker.checkPattern(rewritePattern(pattern)), pattern)
		}
	})
}

func TestLlamaCppGeneratesOneHundredWordsOfAShorthandClass(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, schemaMismatchReason, func(t *testing.T) {
		config, _ := startLlamaServer(t)
		checkWordListOutput(t, startFixture(t, config, 2, time.Second), `^A: (?:\w{1,30},?){0,100}[.]?$`)
	})
}

func TestOllamaGetsAPatternWithNestedOptionalTerms(t *testing.T) {
	knownbug.ExpectFailure(t, errAmbiguousPattern.Error(), func(t *testing.T) {
		for _, pattern := range emptyPathPatterns {
			assert.NoError(t, new(schemaChecker).checkPattern(rewritePattern(pattern)))
		}
	})
}

func TestOutputOfLlamaCppMatchesAPatternWithAnAssertion(t *testing.T) {
	t.Parallel()
	const reason = "the output violates its pattern"
	for name, pattern := range map[string]string{"lookahead": `^(?=x)x?$`, "boundary": `^x\b$`} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, reason, func(t *testing.T) {
				config, _ := startLlamaServer(t)
				output := generateForPattern(startFixture(t, config, 2, time.Second), pattern, 100, 8)
				require.Equal(t, "x", gjson.Parse(output).Str, reason)
			})
		})
	}
}

func TestToolCallOfLlamaCppMatchesItsPattern(t *testing.T) {
	t.Parallel()
	const reason = "the argument violates its pattern"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startToolCallFixture(t)
		generateArgument := func(pattern string) string {
			result, _ := f.runChat(formatToolChat(pattern))
			arguments := gjson.GetBytes(result.Body, "choices.0.message.tool_calls.0.function.arguments")
			require.True(t, arguments.Exists(), "%s", result.Body)
			return gjson.Get(arguments.Str, "a").Str
		}
		require.Equal(t, "xyz", generateArgument(`^xyz[.]?$`))
		require.Equal(t, "xyz", generateArgument(`^xyz\.?$`), reason)
	})
}

func TestOutputOfLlamaCppObeysALengthOfTwoThousand(t *testing.T) {
	t.Parallel()
	const reason = "the output violates its length bound"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		output := generateForSchema(f, `{"type":"string","minLength":2000}`, `"a`, 4)
		require.Equal(t, `"aaa`, output.Raw, reason)
	})
}

func TestOutputOfLlamaCppEscapesALiteralOfItsPattern(t *testing.T) {
	t.Parallel()
	const reason = "the output is invalid JSON"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config, _ := startLlamaServer(t)
		output := generateForPattern(startFixture(t, config, 2, time.Second), `^a\nb$`, 100, 10)
		require.True(t, gjson.Valid(output), reason)
	})
}

const schemaMismatchReason = "the server's grammar differs from the schema"

// schemaOutputCase has the keywords of a property, and a pattern for its value from generateForSchema.
type schemaOutputCase struct{ keywords, preferredCharacters, expectedPattern string }

func buildSchemaOutputTest(cases map[string]schemaOutputCase) func(*testing.T) {
	return func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		for name, test := range cases {
			schema := `{"properties":{"a":{` + test.keywords + `}},"required":["a"]}`
			output := generateForSchema(f, schema, test.preferredCharacters, 300)
			assert.Regexp(t, "^"+test.expectedPattern+"$", output.Get("a|@ugly").Raw, "%s: %s", name, schemaMismatchReason)
		}
	}
}

func TestOutputOfLlamaCppMatchesAPatternWithAShorthandClass(t *testing.T) {
	t.Parallel()
	t.Run("property", func(t *testing.T) {
		knownbug.ExpectFailure(t, schemaMismatchReason, buildSchemaOutputTest(map[string]schemaOutputCase{
			"digit":          {`"pattern":"^\\d$"`, `4`, `"4"`},
			"punctuation":    {`"pattern":"^a\\-$"`, `a`, `"a-"`},
			"any character":  {`"pattern":"^[\\s\\S]{2}$"`, `n\`, `"nn"`},
			"newline":        {`"pattern":"^\\W\\s[\\d\\s]$"`, `n\`, `"(\\n){3}"`},
			"backslash":      {`"pattern":"^\\S\\D[\\s\\S][\\W_]$"`, `\`, `"\\{8}"`},
			"quotation mark": {`"pattern":"^[a-z: ]{1,72}: [\\s\\S]{1,1500}$"`, `"\ :`, `" {72}: \\""`},
			"hyphen":         {`"pattern":"^[\\+-\\d]{2}$"`, `/4`, `"44"`},
		}))
	})
	t.Run("string", func(t *testing.T) {
		knownbug.ExpectFailure(t, schemaMismatchReason, func(t *testing.T) {
			config, _ := startLlamaServer(t)
			f := startFixture(t, config, 2, time.Second)
			for _, pattern := range []string{
				`^\d{3}\-\d{2}\/?$`, `^\w\s\S\D\W$`, `^[\w.\-]{3}@[\d-z]{2}$`, `^[\s\S]{3}$`, `^[^\s"\\]{3}$`,
			} {
				output := gjson.Parse(generateForPattern(f, pattern, 100, 40)).Str
				assert.Regexp(t, pattern, output, "%s: %s", pattern, schemaMismatchReason)
			}
			for _, wordCount := range []int{2, 50} {
				schema := fmt.Sprintf(`{"pattern":"^\\s(\\w{1,30}\\s*){1,%d}$"}`, wordCount)
				assert.Equal(t, `"\n`, generateForSchema(f, schema, `n\`, 3).Raw, "%s: %s", schema, schemaMismatchReason)
			}
		})
	})
}

func TestOutputOfLlamaCppObeysFlagsAndNestedAnchors(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, schemaMismatchReason, buildSchemaOutputTest(map[string]schemaOutputCase{
		"flag":   {`"pattern":"^(?i)b$"`, `B`, `"B"`},
		"anchor": {`"pattern":"^(^a$|^b$)$"`, `^b`, `"b"`},
	}))
}

func TestOutputOfLlamaCppObeysTheOnlyBoundOfAnInteger(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, schemaMismatchReason, buildSchemaOutputTest(map[string]schemaOutputCase{
		"minimum":           {`"type":"integer","minimum":1000`, `}01`, `1000`},
		"maximum":           {`"type":"integer","maximum":-5`, `}01`, `-10`},
		"digits":            {`"type":"integer","minimum":1000`, `7}`, `7{17,}`},
		"exclusive minimum": {`"type":"integer","exclusiveMinimum":2004 `, `}02345`, `20000`},
		"long maximum":      {`"type":"integer","maximum":-1000`, `}01`, `-1000`},
	}))
}

func TestLargeUpperBoundKeepsTheSchemaOfLlamaCpp(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, schemaMismatchReason, buildSchemaOutputTest(map[string]schemaOutputCase{
		"items":   {`"items":{"const":1},"maxItems":2000`, `]`, `\[\]`},
		"pattern": {`"pattern":"^[a-z]{1,2000}$"`, `"a`, `"a"`},
	}))
}

func TestConformingOutputFailsNoOtherRequestInAUnifiedCache(t *testing.T) {
	t.Parallel()
	knownbug.ExpectIntermittentFailure(t, "if the streams overlap for long enough", func(t *testing.T) {
		config, _ := startLlamaServer(t, "--kv-unified", "--ctx-size", "2048")
		f := startFixture(t, config, 2, time.Second)
		f.priority = protocol.PriorityConforming
		startStream := func(promptTokens, maxTokens int) uint64 {
			id := f.submitRequest(protocol.EndpointCompletions,
				fmt.Sprintf(`{"prompt":%q,"max_tokens":%d,"stream":true}`, strings.Repeat("a", promptTokens), maxTokens))
			f.waitUntil("the first event or a result", func() bool {
				_, hasResult := f.replies.Results[id]
				return f.replies.Streams[id] != "" || hasResult
			})
			return id
		}
		first := startStream(1, 1000)
		startStream(1300, 700)
		result, _ := f.waitForResult(first)
		require.True(t, result.Outcome.Billed, "%s", result.Body)
	})
}

// startPromptTimingFixture sets --cancel-delay on a mock of llama.cpp with --embeddings. It also returns the time for
// which the longest probe occupied the server.
func startPromptTimingFixture(t *testing.T, cancelDelay time.Duration) (*fixture, time.Duration) {
	const byteTime = 500 * time.Microsecond
	var longestTime atomic.Int64
	config := startMock(t, nil, map[string]http.HandlerFunc{
		"/props": serveLlamaCppProperties,
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			body := gjson.Parse(readBody(request))
			duration := time.Duration(len(body.Get("input").Str+body.Get("messages.0.content").Str)) * byteTime
			longestTime.Store(max(longestTime.Load(), int64(duration)))
			time.Sleep(duration)
			writeFlushed(writer, "{}")
		},
	})
	config.MeasureCancelDelay = false
	f := startFixture(t, config, 2, cancelDelay)
	return f, time.Duration(longestTime.Load())
}

func TestStartingWorkerDoesNotDelayASharedServer(t *testing.T) {
	t.Parallel()
	const reason = "a probe occupies the server for over a quarter of a deadline of 300 ms"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, longestTime := startPromptTimingFixture(t, cancelNever)
		require.Less(t, longestTime, 75*time.Millisecond, reason)
	})
}

func TestEmbeddingTimeDoesNotLimitCancellableChats(t *testing.T) {
	t.Parallel()
	const reason = "the worker declares the prompts of chats uncancellable"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, _ := startPromptTimingFixture(t, time.Millisecond)
		require.Zero(t, f.backend.worker.PrefillTokenTime, reason)
	})
}

func TestDeadlockedLlamaCppIsNotTakenForAReloadingOne(t *testing.T) {
	t.Parallel()
	const reason = "a server that never slept counts as reloading"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var isDeadlocked atomic.Bool
		f := startFixture(t, startMock(t, nil, map[string]http.HandlerFunc{
			"/props": func(writer http.ResponseWriter, request *http.Request) {
				if isDeadlocked.Load() {
					<-request.Context().Done()
				}
				fmt.Fprint(writer, `{"is_sleeping":false}`)
			},
		}), 2, 0)
		isDeadlocked.Store(true)
		for range 10 { // On a loaded machine, /health can exceed its timeout.
			require.False(t, f.backend.isLlamaCppReloading(t.Context()), reason)
		}
	})
}
