package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	tenantsFileName = "tenants.yaml"
	planFileName    = "plan.json"
	settleTimeout   = 5 * time.Second
	settleInterval  = 100 * time.Millisecond
	maxParts        = 1000
)

// plan is what the generators need beyond history.Run, whose format version covers it. It holds secrets.
type plan struct {
	Scenario    *scenario.Scenario `json:"scenario"`
	GatewayURLs []string           `json:"gateway_urls"`
	APIKeys     []string           `json:"api_keys"`
	Steering    *workload.Steering `json:"steering,omitempty"`
	// AuthorityPEM is the certificate of the cluster's authority.
	AuthorityPEM []byte `json:"authority_pem"`
}

func readPlan(directory string) (*history.Run, *plan, error) {
	run, err := history.ReadRun(directory)
	if err != nil {
		return nil, nil, err
	}
	p := new(plan)
	return run, p, history.ReadJSON(filepath.Join(directory, planFileName), p)
}

// Parts counts the machines of a run.
type Parts struct {
	// Load counts those that offer load. They have the first part numbers.
	Load int
	// FaultsOnly counts those that only inject the faults on their own nodes.
	FaultsOnly int
}

// Prepare creates the scenario's tenants and keys on the cluster, and plans a run that starts after startDelay.
func (b *Bench) Prepare(ctx context.Context, s *scenario.Scenario, parts Parts, startDelay time.Duration) (err error) {
	if parts.Load < 1 || parts.Load > maxParts || startDelay < localStartDelay {
		return fmt.Errorf(
			"--parts must be from 1 to %d and --start-in at least %s, got %d and %s",
			maxParts,
			localStartDelay,
			parts.Load,
			startDelay,
		)
	}
	if parts.FaultsOnly < 0 || parts.FaultsOnly > len(b.Cluster.Nodes) {
		return fmt.Errorf(
			"--fault-parts must be from 0 to the count of nodes, %d, got %d",
			len(b.Cluster.Nodes),
			parts.FaultsOnly,
		)
	}
	if err := b.createDirectory(s); err != nil {
		return err
	}
	if b.Cluster.APIKeys, err = b.createTenants(ctx, s); err != nil {
		return err
	}
	return b.writePlan(ctx, s, parts, startDelay)
}

func makeTenantsFile(s *scenario.Scenario) config.TenantsFile {
	file := config.TenantsFile{
		Settings: config.Settings{RequestTimeout: s.Limits.RequestTimeout, QueueTimeout: s.Cluster.QueueTimeout},
	}
	for _, tenant := range s.ListTenants() {
		entry := config.Tenant{Name: tenant.Name}
		if tenant.HasContract() {
			entry.Contracts = []config.Contract{
				{
					Model:      cmp.Or(tenant.Model, s.Model),
					FloorRPS:   uint32(tenant.FloorRPS),
					DeadlineMS: uint32(tenant.DeadlineMs),
					Burst:      uint32(tenant.Burst),

					FloorTokens: uint32(tenant.FloorTokens), MaxConcurrency: uint32(tenant.MaxConcurrency),
					MinOutputRate: uint32(tenant.MinOutputTokensPerSecond), Overflow: tenant.Group.Overflow,
				},
			}
		}
		file.Tenants = append(file.Tenants, entry)
		model := config.Model{Name: cmp.Or(tenant.Model, s.Model), TokenWeights: s.TokenWeights}
		isListed := slices.ContainsFunc(file.Models, func(other config.Model) bool { return other.Name == model.Name })
		if s.TokenWeights != nil && !isListed {
			file.Models = append(file.Models, model)
		}
	}
	return file
}

func writeTenantsFile(path string, s *scenario.Scenario) error {
	data, err := yaml.Marshal(makeTenantsFile(s))
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// createTenants applies the scenario's tenants to an existing cluster, and returns a new key for
// each once their contracts are in force.
func (b *Bench) createTenants(ctx context.Context, s *scenario.Scenario) (map[string]string, error) {
	client, err := admin.NewClientFromFile(b.Cluster)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	tenants := makeTenantsFile(s)
	result, err := client.Apply(ctx, admin.ApplyRequest{TenantsFile: tenants})
	if err != nil {
		return nil, fmt.Errorf("apply the scenario's tenants: %w", err)
	}
	effective := time.Now().Add(result.GetEffectiveDelay())
	var specs []admin.KeySpec
	for _, tenant := range tenants.Tenants {
		specs = append(specs, admin.KeySpec{Tenant: tenant.Name, Label: "bench"})
	}
	keys, err := client.CreateKeys(ctx, admin.APIKeys, specs...)
	if err != nil {
		return nil, fmt.Errorf("create the scenario's keys: %w", err)
	}
	secrets := make(map[string]string)
	for _, key := range keys {
		secrets[key.Tenant] = key.Secret
	}
	wait.Sleep(ctx, time.Until(effective))
	return secrets, ctx.Err()
}

func findModel(status *admin.Status, name string) admin.ModelStatus {
	if index := slices.IndexFunc(
		status.Models,
		func(model admin.ModelStatus) bool { return model.Name == name },
	); index >= 0 {
		return status.Models[index]
	}
	return admin.ModelStatus{}
}

func (b *Bench) writePlan(ctx context.Context, s *scenario.Scenario, parts Parts, startDelay time.Duration) error {
	if err := injector.ValidateTargets(s, b.Cluster); err != nil {
		return err
	}
	run, err := b.waitForCluster(ctx, s)
	if err != nil {
		return err
	}
	start := time.Now().Add(startDelay + time.Second).Truncate(time.Second)
	run.Start = start.UnixMicro()
	run.Parts = parts.Load + parts.FaultsOnly
	run.Generators = parts.Load * s.Client.Generators
	p := plan{Scenario: s}
	if p.AuthorityPEM, err = os.ReadFile(b.Cluster.CAFile); err != nil {
		return err
	}
	for _, gateway := range b.Cluster.ListNodes(pki.RoleGateway) {
		run.Gateways = append(run.Gateways, gateway.Name)
		p.GatewayURLs = append(p.GatewayURLs, gateway.URL)
	}
	if len(run.Gateways) == 0 {
		return errors.New("the cluster file lists no gateway")
	}
	if s.Client.Balancer != scenario.BalancerNone {
		if b.haproxyURL == "" {
			return errors.New("client.balancer needs a whole run from one machine")
		}
		run.Gateways = []string{haproxyName}
		p.GatewayURLs = []string{b.haproxyURL}
	} else if s.Client.Steered {
		if p.Steering, err = b.planSteering(ctx, run); err != nil {
			return err
		}
	}
	for _, tenant := range run.Tenants {
		p.APIKeys = append(p.APIKeys, b.Cluster.APIKeys[tenant.Name])
	}
	b.printProgress(
		"%s: %d tenants, %d gateways, %d worker processes; %d s of load from %s",
		s.Name,
		len(run.Tenants),
		len(run.Gateways),
		len(run.Workers),
		(run.GetEnd()-run.Start)/history.Second,
		start.UTC().Format(time.RFC3339),
	)
	return errors.Join(
		history.WriteJSON(filepath.Join(b.Directory, planFileName), p),
		history.WriteJSON(filepath.Join(b.Directory, history.RunFile), run),
	)
}

// waitForCluster polls status until it matches the scenario, since new floors show a moment after they apply.
func (b *Bench) waitForCluster(ctx context.Context, s *scenario.Scenario) (*history.Run, error) {
	client, err := admin.NewClientFromFile(b.Cluster)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for deadline := time.Now().Add(settleTimeout); ; wait.Sleep(ctx, settleInterval) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		if run, err := describeRun(s, b.Cluster, status); err == nil || time.Now().After(deadline) {
			return run, err
		}
	}
}

func listVoters(group admin.GroupStatus) (names []string) {
	for _, replica := range group.Replicas {
		if replica.State != "non_voter" {
			names = append(names, replica.Name)
		}
	}
	return names
}

// describeRun takes the workers' declarations from status, and checks each model's.
func describeRun(s *scenario.Scenario, cluster *clusterfile.File, status *admin.Status) (*history.Run, error) {
	run := &history.Run{
		Version:  history.FormatVersion,
		ID:       history.RunID(rand.Uint32()),
		Scenario: s.Name,
		Model:    s.Model,
		Limits:   s.Limits,
	}
	for _, phase := range s.Phases {
		var multipliers []float64
		for _, group := range s.Groups {
			multipliers = append(multipliers, phase.GetMultiplier(group.Name))
		}
		run.Phases = append(
			run.Phases,
			history.Phase{Name: phase.Name, Seconds: int(phase.Duration / time.Second), Load: fmt.Sprint(multipliers)},
		)
		for _, fault := range phase.Faults {
			run.Limits.ClockTolerance = max(run.Limits.ClockTolerance, s.Limits.ClockTolerance+fault.GetClockOffset())
		}
	}
	run.ControlVoters = listVoters(status.Control)
	run.Voters = len(run.ControlVoters)
	for _, shard := range status.Shards {
		run.ShardVoters = append(run.ShardVoters, listVoters(shard.GroupStatus))
	}
	run.ShardVoters = append(run.ShardVoters, s.ListAddedCells()...)
	weights, _ := s.TokenWeights.Scale() // The scenario is validated.
	run.TokenWeights = history.TokenWeights{
		Input: int64(weights.Input), CachedInput: int64(weights.CachedInput), Output: int64(weights.Output),
	}
	contracts := make(map[string]admin.ContractStatus)
	for _, contract := range status.Contracts {
		contracts[contract.Tenant] = contract
	}
	for _, tenant := range s.ListTenants() {
		tenant.Shard = contracts[tenant.Name].Shard
		tenant.MaxConcurrency = cmp.Or(tenant.MaxConcurrency, int(contracts[tenant.Name].MaxConcurrency))
		tenant.SendsKeyless = tenant.Group.Shares.Keyless > 0
		if s.MovesTenant(tenant.Name) {
			tenant.Shard = len(run.ShardVoters) // It depends on several shards, so the checker counts any shard's outage.
		}
		run.Tenants = append(run.Tenants, tenant.Tenant)
	}
	if status.Stale {
		return nil, errors.New("the cluster has no majority")
	}
	run.Workers = describeWorkers(run, cluster, status)
	for _, model := range run.ListModels() {
		if err := checkModelStatus(run, model, status); err != nil {
			return nil, err
		}
	}
	return run, nil
}

// describeWorkers gives no capacity to the workers of a model that no tenant of the run uses.
func describeWorkers(run *history.Run, cluster *clusterfile.File, status *admin.Status) (nodes []history.WorkerNode) {
	workers := make(map[string]admin.WorkerStatus)
	for _, worker := range status.Workers {
		workers[worker.Name] = worker
	}
	models := run.ListModels()
	for _, node := range cluster.ListNodes(pki.RoleWorker) {
		process := history.WorkerNode{Name: node.Name, Workers: len(node.Workers)}
		for _, name := range node.Workers {
			for _, model := range models {
				if worker := workers[name]; worker.Model == run.GetModelName(model) {
					process.Model = model
					process.CapacityRPS += int(worker.CapacityRPS)
					process.CapacityTokens += int(worker.CapacityTokens)
					process.Slots += int(worker.Slots)
				}
			}
		}
		nodes = append(nodes, process)
		if successor := cluster.FindSuccessor(node.Name); successor != nil {
			nodes = append(nodes, history.WorkerNode{Name: successor.Name, Model: process.Model, Workers: process.Workers,
				SurgeRPS: process.CapacityRPS})
		}
	}
	return nodes
}

// checkModelStatus checks that a model has no capacity and no floors beyond those that the checker will know of.
func checkModelStatus(run *history.Run, model string, status *admin.Status) error {
	var floors catalog.Rates
	var capacity uint64
	for _, tenant := range run.Tenants {
		if tenant.Model == model {
			floors = floors.Add(catalog.Rates{Requests: uint64(tenant.FloorRPS), Tokens: uint64(tenant.FloorTokens)})
		}
	}
	for _, process := range run.Workers {
		if process.Model == model {
			capacity += uint64(process.CapacityRPS)
		}
	}
	name := run.GetModelName(model)
	reported := findModel(status, name)
	floorSum := floors.ConvertToRPS(catalog.Rates{Requests: capacity, Tokens: reported.LiveCapacityTokens})
	switch {
	case capacity == 0 || reported.LiveCapacityRPS != capacity:
		return fmt.Errorf(
			"model %q has a live capacity of %d requests/s, but the cluster file's workers declare %d: "+
				"list every worker, and start them all",
			name,
			reported.LiveCapacityRPS,
			capacity,
		)
	case reported.FloorSumRPS != floorSum:
		return fmt.Errorf(
			"the floors of model %q sum to %d, but the scenario's sum to %d: "+
				"remove the other contracts, or add them to the scenario",
			name,
			reported.FloorSumRPS,
			floorSum,
		)
	}
	return nil
}
