package scenario

import (
	"strings"
	"time"
)

// Action is a kind of fault. Package injector has one implementation for each.
type Action string

// The actions. A Duration reverts each of them.
const (
	// ActionKill sends SIGKILL, and is reverted by a restart.
	ActionKill Action = "kill"
	// ActionStop sends SIGTERM, and is reverted by a restart.
	ActionStop Action = "stop"
	// ActionWipe kills the node and empties its data directory, and is reverted by a restart.
	ActionWipe Action = "wipe"
	// ActionPause sends SIGSTOP, and is reverted by SIGCONT.
	ActionPause Action = "pause"
	// ActionSet sends Value to PUT /fault, and is reverted by sending "none".
	ActionSet Action = "set"
	// ActionExternal does nothing. It tells the checker of a fault that another tool injects, and
	// Value is its history.Effect.
	ActionExternal Action = "external"
	// ActionRestart reverts the target's kill, stop or wipe, and kills it first if it is running.
	ActionRestart Action = "restart"
	// ActionResume reverts the target's pause.
	ActionResume Action = "resume"
)

// Actions lists every action.
var Actions = []Action{ActionKill, ActionStop, ActionWipe, ActionPause, ActionSet, ActionExternal, ActionRestart, ActionResume}

// Targets other than a node's name. The leaders are resolved when the fault is due.
const (
	TargetShardLeader     = "shard-leader"
	TargetShardFollower   = "shard-follower"
	TargetControlLeader   = "control-leader"
	TargetControlFollower = "control-follower"
	TargetGuards          = "guards"
	TargetGateways        = "gateways"
	TargetWorkers         = "workers"
	TargetLearners        = "learners"
)

// Fault is one entry of a phase's timeline.
type Fault struct {
	// At counts from the start of the phase.
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	Target string        `yaml:"target"`
	// Shard selects the shard of a shard-leader or shard-follower target.
	Shard int `yaml:"shard"`
	// Fraction or Count selects a seeded random subset of a role's processes.
	Fraction float64 `yaml:"fraction"`
	Count    int     `yaml:"count"`
	Value    string  `yaml:"value"`
	// Duration is the time until the fault is reverted. With 0 it lasts until the load ends.
	Duration time.Duration `yaml:"duration"`
}

// GetClockOffset returns the size of the clock offset that the fault sets, or 0.
func (f *Fault) GetClockOffset() time.Duration {
	text, found := strings.CutPrefix(f.Value, "clock-offset=")
	if offset, err := time.ParseDuration(text); found && err == nil {
		return offset.Abs()
	}
	return 0
}
