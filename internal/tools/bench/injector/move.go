package injector

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

// changePlacement carries out a scenario.ActionMove or ActionAddCell. It records no fault: they excuse nothing.
func (i *injector) changePlacement(ctx context.Context, fault scenario.Fault, due time.Time) {
	if !wait.Sleep(ctx, time.Until(due)) {
		return
	}
	label := fmt.Sprintf("move of %s to shard %d", fault.Target, fault.Shard)
	run := func() error { return i.MoveTenant(ctx, fault.Target, fault.Shard) }
	if fault.Action == scenario.ActionAddCell {
		label = fmt.Sprintf("addition of cell %d on %s", fault.Shard, fault.Target)
		run = func() error { return i.AddCell(ctx, fault.Shard, strings.Split(fault.Target, ",")) }
	}
	i.Announce(label)
	if err := run(); err != nil {
		i.recordError(label, err)
		return
	}
	i.Announce("end of " + label)
}
