package guard

import (
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const trafficReportInterval = time.Second

// reportTraffic sends the traffic of the shards that this process leads to the control leader. It samples the other
// replicas too, so that an election causes no gap.
func (n *Node) reportTraffic() {
	meters := map[*stats.Collector]*stats.TrafficMeter{}
	for wait.Sleep(n.ctx, trafficReportInterval) {
		previous := meters
		meters = map[*stats.Collector]*stats.TrafficMeter{}
		for id := range *n.shards.Load() {
			report := protocol.ShardReport{Shard: id, Epoch: n.GetCatalog().Restore.Epoch}
			n.ReadShardStats(id, func(counts *stats.Collector, _ *ledger.Ledger) {
				if meters[counts] = previous[counts]; meters[counts] == nil {
					meters[counts] = new(stats.TrafficMeter)
				}
				report.IsTraffic, report.Traffic = true, meters[counts].AddSample(n.time.getMonotonic(), counts)
			})
			if report.IsTraffic && n.IsLeading(id) {
				n.router.RouteShardReport(&report)
			}
		}
	}
}
