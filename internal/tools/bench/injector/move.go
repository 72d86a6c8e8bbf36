package injector

import (
	"context"
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

// moveTenant carries out a scenario.ActionMove. It records no fault, because a move excuses nothing.
func (i *injector) moveTenant(ctx context.Context, fault scenario.Fault, due time.Time) {
	if !wait.Sleep(ctx, time.Until(due)) {
		return
	}
	label := fmt.Sprintf("move of %s to shard %d", fault.Target, fault.Shard)
	i.Announce(label)
	if err := i.MoveTenant(ctx, fault.Target, fault.Shard); err != nil {
		i.recordError(label, err)
		return
	}
	i.Announce("end of " + label)
}
