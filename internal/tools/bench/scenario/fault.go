package scenario

import (
	"slices"
	"strconv"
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
	// ActionDamage kills the node and applies the Damage in Value to its Files, and is reverted by a restart.
	ActionDamage Action = "damage"
	// ActionDamageLive applies the Damage in Value to the Files of a running node, which must repair them itself.
	ActionDamageLive Action = "damage-live"
	// ActionBackup pauses the node and copies its data directory and watermarks, and is reverted by SIGCONT.
	ActionBackup Action = "backup"
	// ActionRollback kills the node and restores its data directory in place from its last backup, with
	// Value RollbackMachine its watermarks too. It is reverted by a restart.
	ActionRollback Action = "rollback"
	// ActionPartition cuts the target off from the nodes in From, in the direction in Value.
	ActionPartition Action = "partition"
	// ActionPause sends SIGSTOP, and is reverted by SIGCONT.
	ActionPause Action = "pause"
	// ActionStarve stops the node for the share of the time in Value, in random intervals of milliseconds.
	ActionStarve Action = "starve"
	// ActionSet sends Value to PUT /fault, and is reverted by sending "none".
	ActionSet Action = "set"
	// ActionExternal does nothing. It tells the checker of a fault that another tool injects, and
	// Value is its history.Effect.
	ActionExternal Action = "external"
	// ActionRestart reverts the target's kill, stop or wipe, and kills it first if it is running.
	ActionRestart Action = "restart"
	// ActionResume reverts the target's pause.
	ActionResume Action = "resume"
	// ActionMove moves the tenant in Target to Shard. It is not reverted.
	ActionMove Action = "move"
	// ActionAddCell adds Shard on the comma-separated guards in Target, and then rebalances the tenants.
	ActionAddCell Action = "add-cell"
	// ActionReplace replaces the target's worker processes by ones with new names and disks, in the order in Value.
	ActionReplace Action = "replace"
)

// Actions lists every action.
var Actions = []Action{
	ActionKill,
	ActionStop,
	ActionWipe,
	ActionDamage,
	ActionDamageLive,
	ActionBackup,
	ActionRollback,
	ActionPartition,
	ActionPause,
	ActionStarve,
	ActionSet,
	ActionExternal,
	ActionRestart,
	ActionResume,
	ActionMove,
	ActionAddCell,
	ActionReplace,
}

// The values of a damage. The written part of a file ends at its last byte other than zero.
const (
	// DamageFlip flips one bit in the middle of the written part.
	DamageFlip = "flip"
	// DamageTruncate cuts the file in the middle of the written part.
	DamageTruncate = "truncate"
	// DamageTear adds the later sectors of an unfinished write after the written part.
	DamageTear = "tear"
	// DamageZeroTail zeroes the end of the written part, as a disk does that lost a synced write.
	DamageZeroTail = "zero-tail"
	// DamageRemove removes the file or directory.
	DamageRemove = "remove"
)

// The values of a replacement.
const (
	// ReplaceDrain starts the successors, drains the workers with one command, and stops them.
	ReplaceDrain = "drain"
	// ReplaceStop stops the workers, which need --drain-timeout, and starts the successors later.
	ReplaceStop = "stop"
)

// The values of a rollback.
const (
	RollbackData    = "data"
	RollbackMachine = "machine"
)

// The values of a partition: which of the target's traffic is held back.
const (
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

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
	// TargetZonePrefix precedes the name of a zone, and selects all of its nodes.
	TargetZonePrefix = "zone-"
)

// Fault is one entry of a phase's timeline.
type Fault struct {
	// At counts from the start of the phase.
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	Target string        `yaml:"target"`
	// Shard selects the shard of a shard-leader or shard-follower target, or the destination of a move.
	Shard int `yaml:"shard"`
	// Fraction or Count selects a seeded random subset of a role's processes.
	Fraction float64 `yaml:"fraction"`
	Count    int     `yaml:"count"`
	Value    string  `yaml:"value"`
	// Files is a glob pattern within the data directory, for a damage.
	Files string `yaml:"files"`
	// From has the targets on the other side of a partition. Empty means every other node.
	From []string `yaml:"from"`
	// Serial delays the fault until the previous one with Serial has ended, so that on a slow
	// machine the loss of one disk after another does not become the loss of two.
	Serial bool `yaml:"serial"`
	// Duration is the time until the fault is reverted. With 0 it lasts until the load ends.
	Duration time.Duration `yaml:"duration"`
}

// MovesTenant reports whether a fault may move the named tenant.
func (s *Scenario) MovesTenant(name string) bool {
	for _, phase := range s.Phases {
		for _, fault := range phase.Faults {
			if fault.Action == ActionMove && fault.Target == name || fault.Action == ActionAddCell {
				return true
			}
		}
	}
	return false
}

// ListAddedCells returns the guards of each ActionAddCell.
func (s *Scenario) ListAddedCells() (guards [][]string) {
	for _, phase := range s.Phases {
		for _, fault := range phase.Faults {
			if fault.Action == ActionAddCell {
				guards = append(guards, strings.Split(fault.Target, ","))
			}
		}
	}
	return guards
}

// ReplacesWorkers reports whether a fault is an ActionReplace.
func (s *Scenario) ReplacesWorkers() bool {
	return slices.ContainsFunc(s.Phases, func(phase Phase) bool {
		return slices.ContainsFunc(phase.Faults, func(fault Fault) bool { return fault.Action == ActionReplace })
	})
}

// GetStarvedShare returns the Value of a starvation, or 0 if it is no number.
func (f *Fault) GetStarvedShare() float64 {
	share, _ := strconv.ParseFloat(f.Value, 64)
	return share
}

// GetClockOffset returns the size of the clock offset that the fault sets, or 0.
func (f *Fault) GetClockOffset() time.Duration {
	text, found := strings.CutPrefix(f.Value, "clock-offset=")
	if offset, err := time.ParseDuration(text); found && err == nil {
		return offset.Abs()
	}
	return 0
}
