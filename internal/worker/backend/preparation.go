package backend

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// minSlowSchemaBytes is the size of the schemas from which llama.cpp may need over 30 ms to convert them.
const minSlowSchemaBytes = 4 << 10

// needsSchemaTiming reports whether the job may hold a reserved slot, without preemption, for a time that the guard
// could not predict. The conversion of a schema is superlinear in its size: 30 s for 2,500 optional properties.
func (r *rewrittenRequest) needsSchemaTiming(job *core.Job) bool {
	return r.ignoresClose && r.schemaBytes >= minSlowSchemaBytes && job.Endpoint == protocol.EndpointChatCompletions &&
		job.Assignment.Priority == protocol.PriorityBestEffort && job.Assignment.MaxPromptDelay != 0
}

// prepareCall blocks for the requests that must precede the call's generation. They use no slot of the server, so a
// cancellation ends them at once.
func (b *Backend) prepareCall(c *call) (err error) {
	setPreparing := func(isPreparing bool) {
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			if c.isCancelled {
				err = net.ErrClosed
			}
			c.isPreparing = isPreparing
			host.SetPreparing(now, c.job, isPreparing)
		})
	}
	setPreparing(true)
	if err == nil && c.request.needsSchemaTiming(c.job) {
		err = b.checkSchemaTime(c)
	}
	if err == nil && c.request.needsPromptLengthCheck(c.job) {
		err = b.checkPromptLengths(c)
	}
	if err == nil {
		setPreparing(false)
	}
	return err
}

// checkSchemaTime blocks. /apply-template converts the schemas as the generation would. A stall of the machine can
// also make it slow, so a second measurement confirms that.
func (b *Backend) checkSchemaTime(c *call) error {
	var duration time.Duration
	limit := c.job.Assignment.MaxPromptDelay
	for range 2 {
		start := time.Now()
		_, err := b.fetchForCall(c, "/apply-template", c.request.body)
		if duration = time.Since(start); err != nil || duration <= limit {
			return err
		}
	}
	const format = `{"code":"overloaded","type":"rate_limit_error","message":"the model server needs %s for the ` +
		`schemas, and a best-effort unary request may borrow a reserved slot for %s; set \"stream\", or shorten them"}`
	return &serverError{status: http.StatusTooManyRequests, body: fmt.Appendf(nil, format,
		duration.Round(time.Millisecond), limit.Round(time.Millisecond))}
}
