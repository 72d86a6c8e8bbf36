package injector

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// starvationCycle is the mean time of one stop and the run that follows it. Both are exponential, so that
// at a share of one half, one stop in a hundred exceeds 115 ms.
const starvationCycle = 50 * time.Millisecond

// starveNode stops and resumes a node, as a hypervisor does that withholds CPU time, until end or
// until the fault is replaced.
func (i *injector) starveNode(ctx context.Context, opened *openFault, end time.Time) {
	random := rand.New(rand.NewPCG(i.Scenario.Seed, uint64(opened.number)))
	drawDuration := func(share float64) time.Duration {
		return min(time.Duration(random.ExpFloat64()*share*float64(starvationCycle)), time.Until(end))
	}
	share := opened.fault.GetStarvedShare()
	for time.Now().Before(end) && i.stopBriefly(ctx, opened, drawDuration(share)) {
		if !wait.Sleep(ctx, drawDuration(1-share)) {
			return
		}
	}
}

// stopBriefly reports whether the starvation continues.
// The node's lock keeps its resumption from ending another fault's pause.
func (i *injector) stopBriefly(ctx context.Context, opened *openFault, duration time.Duration) bool {
	i.nodeLocks[opened.node.Name].Lock()
	defer i.nodeLocks[opened.node.Name].Unlock()
	i.mutex.Lock()
	isOpen := i.open[opened.getKey(aspectPause)] == opened
	i.mutex.Unlock()
	if !isOpen {
		return false
	}
	err := pauseNode(ctx, opened.operation)
	wait.Sleep(ctx, duration)
	if err = errors.Join(err, resumeNode(ctx, opened.operation)); err != nil {
		i.recordError("starve on "+opened.node.Name, err)
	}
	return err == nil
}
