package dispatch

import (
	"fmt"
	"testing"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// BenchmarkChangeOneWorker times a leader's SetCatalog in a pool of 20,000 workers with 400 contracts.
func BenchmarkChangeOneWorker(b *testing.B) {
	changes := map[string]func(*catalog.Worker){
		"drain":   func(w *catalog.Worker) { w.Drained = !w.Drained },
		"silence": func(w *catalog.Worker) { w.Liveness ^= catalog.Silent },
	}
	for _, shardCount := range []int{1, 8, 32} {
		for name, changeWorker := range changes {
			b.Run(fmt.Sprintf("%s,shards=%d", name, shardCount), func(b *testing.B) {
				s := newScenario(fastCancel, shortCommit)
				s.workers, s.shards = 20_000, shardCount
				for index := range 400 {
					s.tenants = append(s.tenants, tenantSpec{floorRPS: 1500, shard: protocol.ShardID(index % shardCount)})
				}
				current, scheduler := s.buildCatalog(), New(Config{})
				scheduler.SetCatalog(testStart, current)
				for count := 0; b.Loop(); count++ {
					worker := *current.GetWorker(protocol.WorkerID(count/2*37%s.workers + 1))
					changeWorker(&worker)
					current = current.Apply(&catalog.Change{Workers: []catalog.Worker{worker}})
					scheduler.SetCatalog(testStart, current)
				}
			})
		}
	}
}
