package blackbox

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// contractChangeInterval is the time between two contract changes of the load.
	contractChangeInterval = 7 * time.Second
	// contractChangeBound is the promised time from a change's commit to its first window.
	contractChangeBound = 2 * time.Second
)

// minExactDeadline lets the bursts of ModelExact end, as apply requires. P7 does not cover that model.
const minExactDeadline = time.Second

// ContractChange is one `floorguard apply`. If Error is set, the change may or may not have committed.
type ContractChange struct {
	Start, End time.Time
	Floors     map[string]int // by tenant
	Error      string         `json:",omitempty"`
}

// applyTenants writes a tenants file to directory and applies it.
func (p *Plan) applyTenants(ctx context.Context, directory string, tenants []Tenant, flags ...string) error {
	var text strings.Builder
	fmt.Fprintf(&text, "settings: {request_timeout: %s}\ntenants:\n", requestTimeout)
	for _, tenant := range tenants {
		fmt.Fprintf(&text, "  - name: %s\n", tenant.Name)
		if tenant.FloorRPS > 0 {
			deadline := p.Deadline
			if tenant.Model == ModelExact {
				deadline = max(deadline, minExactDeadline)
			}
			fmt.Fprintf(
				&text,
				"    contracts: [{model: %s, floor_rps: %d, deadline_ms: %d}]\n",
				tenant.Model,
				tenant.FloorRPS,
				deadline.Milliseconds(),
			)
		}
	}
	path := filepath.Join(directory, "tenants.yaml")
	if err := os.WriteFile(path, []byte(text.String()), 0o600); err != nil {
		return err
	}
	_, err := p.runCommand(ctx, append([]string{"apply", "-f", path}, flags...)...)
	return err
}

// changeContracts alternately adds and removes each tenant's FloorChangeRPS until the load ends.
func (l *load) changeContracts(changes *lineWriter, directory string) {
	for count := 1; l.waitFor(contractChangeInterval); count++ {
		tenants := slices.Clone(l.plan.Tenants)
		change := ContractChange{Start: time.Now(), Floors: map[string]int{}}
		for i := range tenants {
			tenants[i].FloorRPS += count % 2 * tenants[i].FloorChangeRPS
			change.Floors[tenants[i].Name] = tenants[i].FloorRPS
		}
		if err := l.plan.applyTenants(l.ctx, directory, tenants); err != nil {
			change.Error = err.Error()
		}
		change.End = time.Now()
		changes.writeLine(change)
	}
}

// getFloorBounds returns the lowest and highest floor that the tenant may have in window. A change can apply to a
// window that starts after the command did, and must apply to the one that holds the instant contractChangeBound after
// it succeeded.
func (c *checker) getFloorBounds(tenant string, window int64) (minimum, maximum int) {
	minimum, maximum = c.tenants[tenant].FloorRPS, c.tenants[tenant].FloorRPS
	for _, change := range c.ContractChanges {
		floor := change.Floors[tenant]
		if change.Error == "" && window >= c.clock.getWindow(change.End.Add(contractChangeBound+c.Plan.Tolerance)) {
			minimum, maximum = floor, floor
		} else if window > c.clock.getWindow(change.Start.Add(-c.Plan.Tolerance)) {
			minimum, maximum = min(minimum, floor), max(maximum, floor)
		}
	}
	return minimum, maximum
}
