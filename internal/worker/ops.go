package worker

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// leaseSilence is the time without Leases after which /readyz fails.
const leaseSilence = 2 * time.Second

var errLeasePending = errors.New("the registration is not yet committed")

func (a *agent) registerOps() {
	server := a.config.Ops
	server.Registry.MustRegister(a)
	server.SetReadiness(func() error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.checkReadinessLocked()
	})
	if a.config.EnableFaultInjection {
		server.HandleFault(a.setFault)
	}
}

// checkReadinessLocked returns nil if every hosted worker is healthy and the guard counts it so.
func (a *agent) checkReadinessLocked() error {
	if time.Since(a.lastLeases) > leaseSilence {
		return errors.New("no guard answers heartbeats")
	}
	for _, worker := range a.host.GetWorkers() {
		var reason string
		switch health, lease := a.host.GetHealth(worker), worker.Lease; {
		case lease.State == protocol.LeaseNameInUse:
			reason = "a live worker at another address has this name"
		case lease.State == protocol.LeaseInvalid:
			reason = "the guard refused the registration as invalid"
		case health == protocol.WorkerStopping:
			reason = "shutting down"
		case health == protocol.WorkerUnhealthy:
			reason = cmp.Or(worker.Problem, "the executor makes no progress")
		case lease.Health == protocol.WorkerUnhealthy && a.stores.writeProblem != "":
			reason = "it cannot write to the result store"
		case lease.State != protocol.LeaseGranted || lease.Health != health:
			return fmt.Errorf("worker %s: %w", worker.Name, errLeasePending)
		default:
			continue
		}
		return fmt.Errorf("worker %s: %s", worker.Name, reason)
	}
	return nil
}

func (a *agent) setFault(text string, request *http.Request) error {
	if a.simulator == nil {
		return errors.New("faults apply only to the simulator, and this worker has --backend")
	}
	fault, err := simulator.ParseFault(text)
	if err == nil {
		a.Update(func(now protocol.Time, _ *core.Host) {
			err = a.simulator.SetFault(now, request.URL.Query().Get("worker"), fault)
		})
	}
	return err
}

// Describe implements prometheus.Collector.
func (a *agent) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(a, descriptions)
}

// Collect implements prometheus.Collector. Each metric is a sum over the hosted workers.
func (a *agent) Collect(metrics chan<- prometheus.Metric) {
	var usedSlots, queued, healthy, registered int
	a.mutex.Lock()
	counters := a.host.Counters
	cacheBytes := a.host.GetCacheBytes()
	unfetchedBytes := a.host.GetUnfetchedBytes()
	unstoredCount, storeErrorCount := a.host.CountUnstoredResults(), a.stores.errorCount
	workers := a.host.GetWorkers()
	for _, worker := range workers {
		usedSlots += worker.GetUsedSlots()
		queued += worker.GetQueueLength()
		if a.host.GetHealth(worker) == protocol.WorkerHealthy {
			healthy++
		}
		if worker.Lease.State == protocol.LeaseGranted {
			registered++
		}
	}
	a.mutex.Unlock()

	addMetric := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(
			prometheus.NewDesc("floorguard_worker_"+name, help, nil, labels), kind, float64(value),
		)
	}
	addGauge := func(name, help string, value int) { addMetric(prometheus.GaugeValue, name, help, uint64(value), nil) }
	addCounter := func(name, help string, value uint64) { addMetric(prometheus.CounterValue, name, help, value, nil) }
	addGauge("hosted", "Workers that this process hosts.", len(workers))
	addGauge("healthy", "Hosted workers that report themselves healthy.", healthy)
	addGauge("registered", "Hosted workers whose latest heartbeat was granted.", registered)
	addGauge("slots", "Declared slots.", len(workers)*int(a.config.Slots))
	addGauge("slots_used", "Slots that running or stopping jobs occupy.", usedSlots)
	addGauge("queued_jobs", "Jobs that wait for a slot.", queued)
	addGauge("result_cache_bytes", "Size of the result cache.", cacheBytes)
	addGauge("unfetched_result_bytes", "Size of the results that wait for a client.", unfetchedBytes)
	addGauge("unstored_results", "Results that wait to be written to the result store.", unstoredCount)
	addCounter("result_store_errors_total", "Failed operations on the result store.", storeErrorCount)
	addCounter("jobs_started_total", "Jobs given to the executor.", counters.Started)
	addCounter("jobs_rejected_total", "Dispatched jobs that ended without starting.", counters.Rejected)
	addCounter("results_replayed_total", "Finished results that a gateway asked for.", counters.Replayed)
	addCounter("registrations_lost_total", "Registrations that the guard had dropped.", counters.LostRegistrations)
	for _, cause := range []protocol.Code{protocol.CodeNone, protocol.CodeCancelled, protocol.CodeWorkerLost,
		protocol.CodeWorkerError, protocol.CodePreempted, protocol.CodeTimeout, protocol.CodeOutputTooLarge,
		protocol.CodeResultStorageFull, protocol.CodeGatewayLost, protocol.CodeInvalidOutput} {
		outcome := cause.String()
		if cause == protocol.CodeNone {
			outcome = "completed"
		}
		addMetric(
			prometheus.CounterValue,
			"jobs_finished_total",
			"Started jobs by outcome.",
			counters.Outcomes[cause],
			prometheus.Labels{"outcome": outcome},
		)
	}
}
