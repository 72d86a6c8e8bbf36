// Package scenario reads scenario files: a cluster's shape, groups of tenants with their traffic,
// and phases with a timeline of faults. scenarios/README.md is the reference for every field.
package scenario

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
	"github.com/floorguard/floorguard/scenarios"
)

// Scenario is a validated scenario file with its defaults filled in.
type Scenario struct {
	Name  string `yaml:"name"`
	Seed  uint64 `yaml:"seed"`
	Model string `yaml:"model"`
	// TokenWeights are those of every model.
	TokenWeights *config.TokenWeights `yaml:"token_weights"`
	Cluster      Cluster              `yaml:"cluster"`
	Client       Client               `yaml:"client"`
	Limits       history.Limits       `yaml:"limits"`
	Groups       []Group              `yaml:"tenants"`
	Phases       []Phase              `yaml:"phases"`
}

// Cluster is the cluster that bench starts when it is given none. Zero takes the default of `dev`.
type Cluster struct {
	Guards            int           `yaml:"guards"`
	Shards            int           `yaml:"shards"`
	Zones             int           `yaml:"zones"`
	Gateways          int           `yaml:"gateways"`
	Learners          int           `yaml:"learners"`
	Workers           int           `yaml:"workers"`
	WorkersPerProcess int           `yaml:"workers_per_process"`
	Slots             int           `yaml:"slots"`
	CapacityRPS       int           `yaml:"capacity_rps"`
	CapacityTokens    int           `yaml:"capacity_tokens_per_second"`
	ServiceTimeMs     float64       `yaml:"service_time_ms"`
	Batching          string        `yaml:"batching"`
	QueueTimeout      time.Duration `yaml:"queue_timeout"`
	// RequiresBackend says that the workers must forward to a model server, whose URL the command line gives.
	RequiresBackend bool `yaml:"requires_backend"`
	// Arguments and Environment are keyed by role or by node name.
	Arguments   map[string][]string `yaml:"arguments"`
	Environment map[string][]string `yaml:"environment"`
}

// ErrBackendRequired is the error of a run that lacks the backend of Cluster.RequiresBackend.
var ErrBackendRequired = errors.New(
	"the scenario has requires_backend: pass --backend URL, an OpenAI-compatible server",
)

// Protocol is the version of HTTP that the generators speak.
type Protocol string

// The protocols. Without TLS, HTTP/2 starts with prior knowledge.
const (
	ProtocolHTTP1 Protocol = "http1"
	ProtocolHTTP2 Protocol = "http2"
)

// Balancer is what the generators send their requests through.
type Balancer string

// The balancers.
const (
	BalancerNone Balancer = "none"
	// BalancerHAProxy runs deploy/haproxy/floorguard.cfg, and BalancerHAProxyUnweighted that without its agent check.
	BalancerHAProxy           Balancer = "haproxy"
	BalancerHAProxyUnweighted Balancer = "haproxy-unweighted"
)

// Client configures the generator processes.
type Client struct {
	Protocol Protocol `yaml:"protocol"`
	Balancer Balancer `yaml:"balancer"`
	// Steered sends each tenant's requests, but not their retries, to the gateways that its cell has before the run.
	Steered bool `yaml:"steered"`
	// TLS makes the gateways of the scenario's own cluster serve https.
	TLS bool `yaml:"tls"`
	// Generators is the number of processes on each machine.
	Generators int `yaml:"generators"`
	// Connections is the number that each generator opens to each gateway before the run; at most 1 over HTTP/2.
	Connections int `yaml:"connections"`
	// Timeout limits one attempt.
	Timeout time.Duration `yaml:"timeout"`
	// Drain limits the wait for open tickets after the last phase.
	Drain time.Duration `yaml:"drain"`
}

// Group is a set of tenants with the same kind of traffic. Its floor and RateRPS are sums over the
// group, split by a Zipf law.
type Group struct {
	Name string `yaml:"name"`
	// Model is empty for Scenario.Model.
	Model      string  `yaml:"model"`
	Count      int     `yaml:"count"`
	Zipf       float64 `yaml:"zipf"`
	FloorRPS   int     `yaml:"floor_rps"`
	DeadlineMs int     `yaml:"deadline_ms"`
	Burst      int     `yaml:"burst"`
	RateRPS    float64 `yaml:"rate_rps"`
	// FloorTokens replaces FloorRPS. Burst and MaxConcurrency are then sums over the group too.
	FloorTokens              int    `yaml:"floor_tokens_per_second"`
	MaxConcurrency           int    `yaml:"max_concurrency"`
	MinOutputTokensPerSecond int    `yaml:"min_output_tokens_per_second"`
	Overflow                 string `yaml:"overflow"`
	// Gateways is how many gateways each tenant uses, or 0 for all. GatewayZipf skews the choice among them.
	Gateways     int          `yaml:"gateways"`
	GatewayZipf  float64      `yaml:"gateway_zipf"`
	Arrivals     Arrivals     `yaml:"arrivals"`
	PromptTokens Distribution `yaml:"prompt_tokens"`
	OutputTokens Distribution `yaml:"output_tokens"`
	// PaddingBytes enlarges the body outside its messages. The simulator counts them as prompt too.
	PaddingBytes int    `yaml:"padding_bytes"`
	Trace        *Trace `yaml:"trace"`
	// Generator, unless 0, is the number of the first generator on each machine that sends the group's
	// requests, and LastGenerator, unless 0, that of the last. Without it there is only one.
	Generator     int `yaml:"generator"`
	LastGenerator int `yaml:"last_generator"`
	// IDs is uuidv4 or uuidv7.
	IDs string `yaml:"ids"`
	// Retries is the number of further submissions with the same ID, each to another gateway.
	Retries         int    `yaml:"retries"`
	RetryOverloaded bool   `yaml:"retry_overloaded"`
	Shares          Shares `yaml:"shares"`
}

// Arrival processes.
const (
	ProcessPoisson = "poisson"
	ProcessUniform = "uniform"
	ProcessGamma   = "gamma"
	ProcessTrace   = "trace"
)

// Arrivals describes the gaps between one tenant's requests.
type Arrivals struct {
	Process string `yaml:"process"`
	// CV is the coefficient of variation of a gamma process's gaps.
	CV float64 `yaml:"cv"`
	// BurstWidth, if set, packs each second's requests into that time, starting at BurstOffset.
	BurstWidth  time.Duration `yaml:"burst_width"`
	BurstOffset time.Duration `yaml:"burst_offset"`
}

// Distribution is a lognormal distribution cut off at Max. Sigma 0 makes it a constant.
type Distribution struct {
	Median float64 `yaml:"median"`
	Sigma  float64 `yaml:"sigma"`
	Max    int     `yaml:"max"`
}

// Trace takes token counts, and with ProcessTrace the gaps, from a file of requests.
type Trace struct {
	File        string  `yaml:"file"`
	PromptScale float64 `yaml:"prompt_scale"`
	OutputScale float64 `yaml:"output_scale"`
	// Prefixes makes two prompts of a tenant share their text as far as their rows share hash_ids.
	Prefixes bool `yaml:"prefixes"`
}

// Shares are the shares of a group's requests with each behaviour. Stream, Async and Cancel exclude
// each other, as do Duplicate and Disconnect, and Lookup, Replay and Conflict.
type Shares struct {
	Stream     float64 `yaml:"stream"`
	Async      float64 `yaml:"async"`
	Cancel     float64 `yaml:"cancel"`
	Duplicate  float64 `yaml:"duplicate"`
	Disconnect float64 `yaml:"disconnect"`
	Lookup     float64 `yaml:"lookup"`
	Replay     float64 `yaml:"replay"`
	Conflict   float64 `yaml:"conflict"`
	Probe      float64 `yaml:"probe"`
	// Keyless requests have no Idempotency-Key, and so none of Duplicate, Replay, Conflict and Probe.
	Keyless float64 `yaml:"keyless"`
}

// Phase is a span of constant rates.
type Phase struct {
	Name     string        `yaml:"name"`
	Duration time.Duration `yaml:"duration"`
	// Load multiplies the rate of the named groups. The key AllGroups applies to the others.
	Load   map[string]float64 `yaml:"load"`
	Faults []Fault            `yaml:"faults"`
}

// AllGroups is the key of Phase.Load that applies to every group without its own entry.
const AllGroups = "all"

// GetMultiplier returns the factor on a group's rate in the phase.
func (p *Phase) GetMultiplier(group string) float64 {
	for _, key := range []string{group, AllGroups} {
		if multiplier, found := p.Load[key]; found {
			return multiplier
		}
	}
	return 1
}

func decodeFile(path string, s *Scenario) (*config.Document, error) {
	if path == scenarios.QuickstartName {
		return config.Decode(path, strings.NewReader(scenarios.Quickstart), s)
	}
	return config.Load(path, s)
}

// Load reads and validates a scenario file, or the built-in quickstart.
// A non-empty traceFile replaces every group's trace file.
func Load(path, traceFile string) (*Scenario, error) {
	s := &Scenario{
		Name:  strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)),
		Seed:  1,
		Model: "sim",
		Client: Client{
			Balancer: BalancerNone, Protocol: ProtocolHTTP1,
			Generators:  1,
			Connections: 8,
			Timeout:     30 * time.Second,
			Drain:       30 * time.Second,
		},
		Limits: history.Limits{RequestTimeout: 10 * time.Minute, LearnerBudget: 2 * time.Millisecond,
			DecisionTimeout: time.Second, ClockTolerance: 100 * time.Millisecond, MaxLag: 50 * time.Millisecond},
	}
	document, err := decodeFile(path, s)
	if err != nil {
		return nil, err
	}
	for index := range s.Groups {
		group := &s.Groups[index]
		group.fillDefaults()
		if group.Model == s.Model {
			group.Model = ""
		}
		if trace := group.Trace; trace != nil && cmp.Or(traceFile, trace.File) != "" {
			if !filepath.IsAbs(trace.File) {
				trace.File = filepath.Join(filepath.Dir(path), trace.File)
			}
			if trace.File, err = filepath.Abs(cmp.Or(traceFile, trace.File)); err != nil {
				return nil, err
			}
		}
	}
	return s, s.validate(document)
}

// maxTokens keeps a body of four bytes a prompt token under the default limit of 1 MiB.
const maxTokens = 250_000

func (g *Group) fillDefaults() {
	g.Count, g.IDs = cmp.Or(g.Count, 1), cmp.Or(g.IDs, "uuidv4")
	g.Arrivals.Process = cmp.Or(g.Arrivals.Process, ProcessPoisson)
	g.PromptTokens.Median, g.PromptTokens.Max = cmp.Or(g.PromptTokens.Median, 64), cmp.Or(g.PromptTokens.Max, maxTokens)
	g.OutputTokens.Median, g.OutputTokens.Max = cmp.Or(g.OutputTokens.Median, 16), cmp.Or(g.OutputTokens.Max, 4096)
	if g.FloorRPS > 0 || g.FloorTokens > 0 {
		g.DeadlineMs = cmp.Or(g.DeadlineMs, 300)
	}
	if g.Trace != nil {
		g.Trace.PromptScale, g.Trace.OutputScale = cmp.Or(g.Trace.PromptScale, 1), cmp.Or(g.Trace.OutputScale, 1)
	}
}
