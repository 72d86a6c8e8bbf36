package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

// Defaults for a new cluster.
const (
	DefaultDirectory     = ".floorguard"
	DefaultModel         = "sim"
	DefaultGuards        = 3
	DefaultShards        = 1
	DefaultGateways      = 2
	DefaultWorkers       = 4
	DefaultLearners      = 1
	DefaultSlots         = 16
	DefaultBatchingSlots = 64
	DefaultServiceTimeMS = 40
	DefaultStartTimeout  = time.Minute

	// With Batching, the default capacity is that for requests of this size.
	batchingPromptTokens, batchingOutputTokens = 1024, 256

	// maxDefaultWorkerProcesses is the worker count beyond which workers share processes by default.
	maxDefaultWorkerProcesses = 16
	maxProcesses              = 1024
	maxSlots                  = 65_535
	maxWorkers                = 100_000

	// zoneNames has one character for each zone.
	zoneNames = "abcdefghijklmnopqrstuvwxyz"
)

// Options configures Start. The zero value starts the default cluster.
type Options struct {
	// Directory holds all of the cluster's files. Start resumes a cluster that it finds there.
	Directory string
	// Executable is the floorguard binary. The default is the running one.
	Executable string
	// TenantsFile is applied at startup. Without it, a new cluster has the tenants acme and hobby.
	TenantsFile string

	// A zero count or setting takes the value that the resumed cluster had, or else the default.
	// Guards, Shards and Zones cannot change on resume.
	Guards, Shards, Zones, Gateways, Workers, Learners int
	// WorkersPerProcess is the number of workers that one process hosts. The default is 1 for up to
	// 16 workers, and beyond that whatever fits them into 16 processes.
	WorkersPerProcess int
	// Model is the model name that all workers serve.
	Model string
	// Slots and CapacityRPS are each worker's declared concurrency and throughput. The default
	// CapacityRPS is half of Slots divided by the service time.
	Slots, CapacityRPS int
	// CapacityTokens is the same in weighted tokens. A simulator's default is CapacityRPS typical requests.
	CapacityTokens int
	// ServiceTimeMS is the simulator's median service time.
	ServiceTimeMS float64
	// Batching is the workers' --batching profile, which replaces ServiceTimeMS. A resume keeps it unless that is set.
	Batching string
	// Backend is the URL of an OpenAI-compatible server that replaces the simulator.
	Backend string
	// AllowSharedCache is the workers' --allow-shared-cache. A resume keeps it only if Backend is empty.
	AllowSharedCache bool

	// LearnerFault is the learners' --fault. Like the fields below, it is not saved for a resume.
	LearnerFault string
	// ExecutionLogs makes each worker process record its executions, which the checker needs. It is
	// off because the files grow with every request; bench sets it (journal/switches.md).
	ExecutionLogs bool
	// GatewayTLS makes the gateways serve https, with their node certificates.
	GatewayTLS bool
	// HasSuccessors prepares a successor for each worker process, which StartSuccessor starts.
	HasSuccessors bool
	// ExtraArguments and ExtraEnvironment (NAME=VALUE) are keyed by role or by node name. A node's
	// entries override its role's, which override the generated ones.
	ExtraArguments, ExtraEnvironment map[string][]string
	// HandleNodeStart, unless nil, gets each node whose process has just started. It must not call the Cluster.
	HandleNodeStart func(clusterfile.Node)
	// StartTimeout limits the wait until requests can be served. The default is one minute.
	StartTimeout time.Duration
	// Warnings receives one line for each warning and for each node that exits unexpectedly.
	Warnings io.Writer
}

// settings is the part of Options that is saved for a resume. Zero means the default.
type settings struct {
	Guards            int     `json:"guards"`
	Shards            int     `json:"shards"`
	Zones             int     `json:"zones,omitempty"`
	Gateways          int     `json:"gateways"`
	Workers           int     `json:"workers"`
	Learners          int     `json:"learners"`
	WorkersPerProcess int     `json:"workers_per_process,omitempty"`
	Model             string  `json:"model"`
	Slots             int     `json:"slots"`
	CapacityRPS       int     `json:"capacity_rps,omitempty"`
	CapacityTokens    int     `json:"capacity_tokens_per_second,omitempty"`
	ServiceTimeMS     float64 `json:"service_time_ms"`
	Batching          string  `json:"batching,omitempty"`
	Backend           string  `json:"backend,omitempty"`
	AllowSharedCache  bool    `json:"allow_shared_cache,omitempty"`
}

// mergeSettings overlays options on the saved settings and the defaults, and validates the result.
func mergeSettings(options Options, saved settings) (settings, error) {
	if options.Batching == "" && options.ServiceTimeMS == 0 {
		options.Batching = saved.Batching
	} else if options.Batching != "" && saved.Backend != "" {
		return settings{}, errors.New("the existing cluster has a --backend: use another --dir for --batching")
	}
	defaultSlots := DefaultSlots
	if options.Batching != "" {
		defaultSlots = DefaultBatchingSlots
		if _, err := batching.NewConfig(options.Batching, defaultSlots); err != nil {
			return settings{}, err
		}
	}
	merged := settings{
		Batching:          options.Batching,
		Guards:            cmp.Or(options.Guards, saved.Guards, DefaultGuards),
		Shards:            cmp.Or(options.Shards, saved.Shards, DefaultShards),
		Zones:             cmp.Or(options.Zones, saved.Zones),
		Gateways:          cmp.Or(options.Gateways, saved.Gateways, DefaultGateways),
		Workers:           cmp.Or(options.Workers, saved.Workers, DefaultWorkers),
		Learners:          cmp.Or(options.Learners, saved.Learners, DefaultLearners),
		WorkersPerProcess: cmp.Or(options.WorkersPerProcess, saved.WorkersPerProcess),
		Model:             cmp.Or(options.Model, saved.Model, DefaultModel),
		Slots:             cmp.Or(options.Slots, saved.Slots, defaultSlots),
		CapacityRPS:       cmp.Or(options.CapacityRPS, saved.CapacityRPS),
		CapacityTokens:    cmp.Or(options.CapacityTokens, saved.CapacityTokens),
		ServiceTimeMS:     cmp.Or(options.ServiceTimeMS, saved.ServiceTimeMS, DefaultServiceTimeMS),
		Backend:           cmp.Or(options.Backend, saved.Backend),
		AllowSharedCache:  options.AllowSharedCache || options.Backend == "" && saved.AllowSharedCache,
	}
	for _, limit := range []struct {
		flag           string
		value, maximum float64
	}{
		{"guards", float64(merged.Guards), maxProcesses},
		{"shards", float64(merged.Shards), maxProcesses},
		{"zones", float64(cmp.Or(merged.Zones, 1)), float64(len(zoneNames))},
		{"gateways", float64(merged.Gateways), maxProcesses},
		{"workers", float64(merged.Workers), maxWorkers},
		{"learners", float64(merged.Learners), maxProcesses},
		{"workers-per-process", float64(merged.getWorkersPerProcess()), maxWorkers},
		{"slots", float64(merged.Slots), maxSlots},
		{"service-time-ms", merged.ServiceTimeMS, 3_600_000},
		{"capacity-rps", float64(merged.getCapacityRPS()), 1e9},
		{"capacity-tokens-per-second", float64(cmp.Or(merged.CapacityTokens, 1)), 1e9},
	} {
		if inRange := limit.value > 0 && limit.value <= limit.maximum; !inRange {
			return settings{}, fmt.Errorf(
				"--%s must be positive and at most %.0f, got %v",
				limit.flag,
				limit.maximum,
				limit.value,
			)
		}
	}
	if count := merged.countProcesses(); count > maxProcesses {
		return settings{}, fmt.Errorf(
			"the cluster needs %d processes, the limit is %d: raise --workers-per-process or lower the node counts",
			count,
			maxProcesses,
		)
	}
	if saved.Guards != 0 && (merged.Guards != saved.Guards || merged.Shards != saved.Shards) {
		return settings{}, fmt.Errorf(
			"the existing cluster was created with --guards %d --shards %d: keep those values, or use another --dir",
			saved.Guards,
			saved.Shards,
		)
	}
	if saved.Guards != 0 && merged.Zones != saved.Zones {
		return settings{}, fmt.Errorf("the existing cluster has %d zones: omit --zones, or use another --dir", saved.Zones)
	}
	return merged, nil
}

// CountProcesses returns the count of processes of a new cluster with these options.
func CountProcesses(options Options) (int, error) {
	merged, err := mergeSettings(options, settings{})
	return merged.countProcesses(), err
}

func (s settings) getWorkersPerProcess() int {
	// A multiple of the count of zones spreads the workers evenly.
	zoneCount := max(s.Zones, 1)
	processCount := max(maxDefaultWorkerProcesses/zoneCount, 1) * zoneCount
	return cmp.Or(s.WorkersPerProcess, max(1, divideRoundingUp(s.Workers, processCount)))
}

// getCapacityRPS defaults to half of the rate at the median service time, because the simulator's
// heavy tail, slower workers and slowdown under concurrency raise the mean well above the median.
func (s settings) getCapacityRPS() int {
	serviceTimeMS := s.ServiceTimeMS
	if config, err := batching.NewConfig(s.Batching, s.Slots); err == nil && s.Slots > 0 && s.Slots <= maxSlots {
		prompts := slices.Repeat([]batching.Prompt{{Tokens: batchingPromptTokens}}, s.Slots)
		_, batchTime := config.PredictAlone(prompts, 1, batchingOutputTokens)
		serviceTimeMS = batchTime.Seconds() * 1000
	}
	return cmp.Or(s.CapacityRPS, max(1, int(float64(s.Slots)*1000/serviceTimeMS/2)))
}

func (s settings) countWorkerProcesses() int {
	return divideRoundingUp(s.Workers, s.getWorkersPerProcess())
}

func (s settings) countProcesses() int {
	return s.Guards + s.Gateways + s.Learners + s.countWorkerProcesses()
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// getCapacityTokens returns 0 for a Backend without that setting, whose rate is unknown.
func (s settings) getCapacityTokens() int {
	if s.CapacityTokens != 0 || s.Backend != "" {
		return s.CapacityTokens
	}
	return min(s.getCapacityRPS()*(batchingPromptTokens+batchingOutputTokens), 1e9)
}
