package blackbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Move is one `floorguard shard move`. If Error is set, the move may or may not take effect.
type Move struct {
	Tenant     string
	Shard      int
	Start, End time.Time
	Error      string `json:",omitempty"`
	// Interrupted is true if the end of the load stopped the command.
	Interrupted bool
}

// moveTenants moves random tenants to random shards until the load ends, so that faults occur in every step of a move.
// A move exempts nothing from any rule.
func (l *load) moveTenants(moves *lineWriter, random *rand.Rand) {
	for l.waitFor(time.Duration(random.ExpFloat64() * float64(l.plan.MoveInterval))) {
		shardCount := int(l.shardCount.Load())
		if shardCount < 2 {
			continue
		}
		move := Move{
			Tenant: l.plan.Tenants[random.IntN(len(l.plan.Tenants))].Name,
			Shard:  random.IntN(shardCount),
			Start:  time.Now(),
		}
		if _, err := l.plan.runCommand(l.ctx, "shard", "move", move.Tenant, strconv.Itoa(move.Shard)); err != nil {
			move.Error = err.Error()
			move.Interrupted = l.ctx.Err() != nil
		}
		move.End = time.Now()
		moves.writeLine(move)
	}
}

// checkMoves checks that a move fails only during a guard's fault, and that an acknowledged move has taken effect.
func (c *checker) checkMoves() {
	movesByTenant := map[string][]Move{}
	for _, move := range c.Moves {
		movesByTenant[move.Tenant] = append(movesByTenant[move.Tenant], move)
		c.Counts[fmt.Sprintf("moves (acknowledged: %t)", move.Error == "")]++
		if c.faults.mayAffectGuard(move.Start, move.End) {
			c.Counts["moves during a guard's fault"]++
		} else if !move.Interrupted {
			c.expect("A move succeeds while the guards are healthy", move.Error == "", move)
		}
	}
	for _, t := range c.tickets {
		moves := movesByTenant[t.admit.Tenant]
		startedCount, _ := slices.BinarySearchFunc(
			moves,
			t.admit.Time.Add(c.Plan.Tolerance),
			func(move Move, instant time.Time) int { return move.Start.Compare(instant) },
		)
		if startedCount == 0 {
			continue
		}
		if move := moves[startedCount-1]; move.Error == "" && t.admit.ArrivalTime.Sub(move.End) > c.Plan.Tolerance {
			c.expect(
				"A moved tenant's new tickets are on its new shard",
				strings.HasPrefix(t.admit.ID, fmt.Sprint(move.Shard, "-")),
				move,
				t.admit,
			)
		}
	}
}
