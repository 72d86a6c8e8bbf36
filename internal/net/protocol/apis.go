package protocol

// Endpoint is the tenant API of an inference request.
type Endpoint uint8

// The endpoints. Model servers get only the first three.
const (
	EndpointChatCompletions Endpoint = iota
	EndpointCompletions
	EndpointEmbeddings
	EndpointResponses
	EndpointMessages
)

// ErrorFormat is the form of an API's error bodies and error events.
type ErrorFormat uint8

// The formats.
const (
	// ErrorsOpenAI is {"error": {...}}, also as an unnamed event.
	ErrorsOpenAI ErrorFormat = iota
	// ErrorsResponses is ErrorsOpenAI, except that the event is named "error" and has a sequence_number.
	ErrorsResponses
	// ErrorsAnthropic is {"type": "error", "error": {...}} with Anthropic's types, also as the event "error".
	ErrorsAnthropic
)

// API describes an Endpoint.
type API struct {
	Path string
	// ServerEndpoint serves the request on the model server. If it is another one, the worker translates the request,
	// its events and its usage (package translation).
	ServerEndpoint Endpoint
	// PromptField is required. SystemField, unless empty, has text that precedes it in the prompt.
	PromptField, SystemField string
	// HasMessages says that an array in PromptField is one conversation, and not a list of prompts.
	HasMessages bool
	// AcceptsText says that PromptField may be a string.
	AcceptsText bool
	// LimitFields limit the output tokens of a sequence, and ChoiceFields give the sequences of a prompt.
	LimitFields, ChoiceFields []string
	// StatefulFields refer to state of the provider, and must be absent, null or false.
	StatefulFields []string
	// StreamEnd follows a worker's stream once its outcome is committed. It is empty for an API without generation.
	StreamEnd string
	Errors    ErrorFormat
}

// APIs has the API of each Endpoint.
var APIs = [...]API{
	EndpointChatCompletions: {
		Path: "/v1/chat/completions", ServerEndpoint: EndpointChatCompletions,
		PromptField: "messages", HasMessages: true,
		LimitFields: []string{"max_tokens", "max_completion_tokens"}, ChoiceFields: []string{"n", "best_of"},
		StreamEnd: "data: [DONE]\n\n",
	},
	EndpointCompletions: {
		Path: "/v1/completions", ServerEndpoint: EndpointCompletions,
		PromptField: "prompt", AcceptsText: true,
		LimitFields: []string{"max_tokens", "max_completion_tokens"}, ChoiceFields: []string{"n", "best_of"},
		StreamEnd: "data: [DONE]\n\n",
	},
	EndpointEmbeddings: {
		Path: "/v1/embeddings", ServerEndpoint: EndpointEmbeddings,
		PromptField: "input", AcceptsText: true,
	},
	EndpointResponses: {
		Path: "/v1/responses", ServerEndpoint: EndpointChatCompletions,
		PromptField: "input", SystemField: "instructions", HasMessages: true, AcceptsText: true,
		LimitFields:    []string{"max_output_tokens"},
		StatefulFields: []string{"previous_response_id", "conversation", "background", "prompt"},
		// The terminal event has the whole output, so the worker writes it, but for the empty line that dispatches it.
		StreamEnd: "\n\n",
		Errors:    ErrorsResponses,
	},
	EndpointMessages: {
		Path: "/v1/messages", ServerEndpoint: EndpointChatCompletions,
		PromptField: "messages", SystemField: "system", HasMessages: true,
		LimitFields:    []string{"max_tokens"},
		StatefulFields: []string{"container", "mcp_servers", "thread"},
		StreamEnd:      "event: message_stop\ndata: {\"type\":\"message_stop\"}\n\n",
		Errors:         ErrorsAnthropic,
	},
}

// GetAPI requires a valid endpoint.
func (e Endpoint) GetAPI() *API { return &APIs[e] }

// IsTranslated reports whether the model server gets the request in another API.
func (e Endpoint) IsTranslated() bool { return APIs[e].ServerEndpoint != e }

// Generates is false for embeddings.
func (a *API) Generates() bool { return a.StreamEnd != "" }
