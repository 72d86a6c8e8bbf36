package blackbox

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// Models of the workload.
const (
	// ModelSpare has twice its floors in capacity, and 1.5 times after the loss of one worker.
	ModelSpare = "spare"
	// ModelExact has exactly its floors in capacity, so the loss of a worker is a shortfall.
	ModelExact = "exact"
	// ModelLong serves requests of seconds and megabytes. One of its workers covers its floor 1.5 times.
	ModelLong = "long"
)

// Arrival shapes.
const (
	shapeEven    = "even"
	shapeBurst   = "burst" // a whole second's requests at one random instant
	shapePoisson = "poisson"
)

const requestTimeout = 10 * time.Second

// Tenant is one tenant's contract and offered load. FloorRPS is 0 for a best-effort tenant.
type Tenant struct {
	Name, Model, Shape   string
	FloorRPS, OfferedRPS int
	FloorChangeRPS       int // added to FloorRPS by every second contract change; sums to 0 for each model
	APIKey               string
}

// Worker is what one worker must declare.
type Worker struct {
	Name, Model        string
	Slots, CapacityRPS int
}

// Plan describes a cluster and its workload.
type Plan struct {
	Executable, ClusterFile string
	GatewayURLs             []string // gateway-1, gateway-2, ...
	GuardOpsURLs            []string
	AuditFlags              []string // added to the commands that read the audit log, such as --archive after a prune
	UsesHTTP2               bool     // for half of the attempts, with prior knowledge
	Tenants                 []Tenant
	Workers                 []Worker
	MoveInterval            time.Duration // mean time between two moves of tenants, with several shards; 0 for none
	Deadline                time.Duration // of every contract
	DecisionTimeout         time.Duration // the gateways' --decision-timeout
	Tolerance               time.Duration // clock error plus scheduling delay of the observers; never added to Deadline
	LearnerTolerance        time.Duration // noise allowed in the median admission time, beyond the learner's budget
}

// SetScale fills in the tenants and workers. Every rate and slot count is proportional to scale.
func (p *Plan) SetScale(scale int) {
	p.Tenants = []Tenant{
		{Name: "large", Model: ModelSpare, Shape: shapeEven, FloorRPS: 60, OfferedRPS: 40},
		{Name: "excess", Model: ModelSpare, Shape: shapePoisson, FloorRPS: 25, OfferedRPS: 45},
		{Name: "bursty", Model: ModelSpare, Shape: shapeBurst, FloorRPS: 10, OfferedRPS: 10},
		{Name: "small", Model: ModelSpare, Shape: shapePoisson, FloorRPS: 5, OfferedRPS: 4},
		{Name: "exact-even", Model: ModelExact, Shape: shapeEven, FloorRPS: 17, OfferedRPS: 17, FloorChangeRPS: -2},
		{Name: "exact-excess", Model: ModelExact, Shape: shapePoisson, FloorRPS: 10, OfferedRPS: 18, FloorChangeRPS: 2},
		{Name: "exact-bursty", Model: ModelExact, Shape: shapeBurst, FloorRPS: 3, OfferedRPS: 3},
		{Name: "flood", Model: ModelSpare, Shape: shapePoisson, OfferedRPS: 150},
		{Name: "hobby", Model: ModelSpare, Shape: shapeBurst, OfferedRPS: 5},
		{Name: "exact-flood", Model: ModelExact, Shape: shapePoisson, OfferedRPS: 30},
		{Name: "long-assured", Model: ModelLong, Shape: shapeEven, FloorRPS: 4, OfferedRPS: 4},
		{Name: "long-hobby", Model: ModelLong, Shape: shapePoisson, OfferedRPS: 3},
	}
	for i := range p.Tenants {
		p.Tenants[i].FloorRPS *= scale
		p.Tenants[i].OfferedRPS *= scale
		p.Tenants[i].FloorChangeRPS *= scale
	}
	p.Workers = nil
	for i := 1; i <= 4; i++ {
		p.Workers = append(p.Workers, Worker{fmt.Sprint("spare-", i), ModelSpare, 4 * scale, 50 * scale})
	}
	for i := 1; i <= 2; i++ {
		p.Workers = append(p.Workers, Worker{fmt.Sprint("exact-", i), ModelExact, 2 * scale, 15 * scale})
	}
	for i := 1; i <= 2; i++ {
		p.Workers = append(p.Workers, Worker{fmt.Sprint("long-", i), ModelLong, 24 * scale, 6 * scale})
	}
}

// Setup creates the plan's tenants and keys in a running cluster, and stores the plan in directory.
func Setup(ctx context.Context, plan *Plan, directory string) error {
	if err := plan.applyTenants(ctx, directory, plan.Tenants, "--wait"); err != nil {
		return err
	}
	for i, tenant := range plan.Tenants {
		key, err := plan.runCommand(ctx, "key", "create", tenant.Name)
		if err != nil {
			return err
		}
		plan.Tenants[i].APIKey = strings.TrimSpace(string(key))
	}
	time.Sleep(time.Second) // The documented bound for a key change to reach every gateway.
	return writeValue(directory, planFile, plan)
}

// ReadPlan reads the plan that Setup stored in directory.
func ReadPlan(directory string) (*Plan, error) {
	var plan Plan
	return &plan, readValue(directory, planFile, &plan)
}

// runCommand runs an operator command against the cluster and returns its standard output.
func (p *Plan) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, p.Executable, append(arguments, "--cluster", p.ClusterFile)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("floorguard %s: %w: %s %.2000s", strings.Join(arguments, " "), err, &stderr, output)
	}
	return output, err
}

// readAuditLog runs an operator command that reads the audit log.
func (p *Plan) readAuditLog(ctx context.Context, arguments ...string) ([]byte, error) {
	return p.runCommand(ctx, slices.Concat(arguments, []string{"--quiet"}, p.AuditFlags)...)
}

func formatKey(tenant, requestID string) string { return tenant + "/" + requestID }
