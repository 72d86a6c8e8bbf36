package simulation

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	maxRequestBytes = 256 << 10
	// maxOutputBytes is several times the largest frame of output.
	maxOutputBytes = 512 << 10
	maxEventCount  = 40
	maxServiceTime = 3 * time.Second
	maxRetryCount  = 3
)

// body is the content of a request. Executors read it, so their record does not depend on the guard.
type body struct {
	request     uint32 // index in history.requests
	variant     uint32 // differs when a client reuses the request ID for another body
	serviceTime time.Duration
	// A stream has eventCount events of about eventBytes, and a unary response joins them.
	eventCount, eventBytes, choiceCount uint32
	fails, hasMetadata                  bool
	image                               []byte
}

// Code implements codec.Codable.
func (b *body) Code(c *codec.Coder) {
	codec.Uint(c, &b.request)
	codec.Uint(c, &b.variant)
	codec.Int(c, &b.serviceTime)
	codec.Uint(c, &b.eventCount)
	codec.Uint(c, &b.eventBytes)
	codec.Uint(c, &b.choiceCount)
	codec.Flags(c, &b.fails, &b.hasMetadata)
	codec.Bytes(c, &b.image)
}

// newRequest returns a plain request. Tenants number their requests alike, so their IDs are equal.
func (s *simulation) newRequest(tenant protocol.TenantID) *request {
	s.requestCounts[tenant]++
	number := s.requestCounts[tenant]
	created := &request{tenant: tenant, id: strconv.AppendUint([]byte("id-"), number, 10), body: body{
		request:     uint32(len(s.history.requests)),
		serviceTime: s.drawDuration(s.ServiceTime/2, s.ServiceTime),
		eventCount:  3,
		choiceCount: 1,
	}}
	// Only an ID that carries its creation time is protected beyond the retention.
	if s.Settings.RequestIDRetention < time.Hour || number%4 == 0 {
		var id ulid.ULID
		mustSucceed(id.SetTime(uint64(s.drawRequestIDTime() / 1000)))
		binary.BigEndian.PutUint64(id[8:], number)
		created.id = []byte(id.String())
	}
	s.history.requests = append(s.history.requests, created)
	return created
}

// offerLoad sends a tenant's requests until the faults end, at a rate that changes each second.
func (s *simulation) offerLoad(tenant protocol.TenantID) {
	if s.now >= s.faultsEnd {
		return
	}
	rate := float64(s.BestEffortRPS)
	if int(tenant) <= len(s.Floors) {
		rate = float64(s.Floors[tenant-1])
	}
	count := int(rate * s.LoadFactors[s.random.IntN(len(s.LoadFactors))])
	spread := time.Second
	if s.AdversarialClients && s.drawPercent(20) {
		spread = time.Millisecond
	}
	for range count {
		s.scheduleExternal(s.drawDuration(0, spread), func() { s.startClient(tenant) })
	}
	s.scheduleExternal(time.Second, func() { s.offerLoad(tenant) })
}

func (s *simulation) startClient(tenant protocol.TenantID) {
	if s.now >= s.faultsEnd {
		return
	}
	created := s.newRequest(tenant)
	if !s.AdversarialClients {
		s.submitAttempt(created, lifecycle.KindExecute, 0)
		return
	}
	created.stream = s.drawPercent(30)
	created.oversize = s.drawPercent(3)
	created.body.fails = s.drawPercent(3)
	created.generatedID, created.retryCount = s.drawPercent(25), s.random.IntN(maxRetryCount+1)
	created.body.hasMetadata = s.drawPercent(50)
	if s.drawPercent(6) {
		s.enlargeRequest(created)
	}
	first := s.submitAttempt(created, lifecycle.KindExecute, 0)
	s.drawDisconnect(first)
	for !created.generatedID && s.drawPercent(30) {
		kind := [...]lifecycle.Kind{
			lifecycle.KindExecute, lifecycle.KindExecute, lifecycle.KindLookup, lifecycle.KindCancel,
		}[s.random.IntN(4)]
		delay := s.drawDuration(
			0,
			[...]time.Duration{time.Millisecond, 2 * created.body.serviceTime, 5 * time.Second}[s.random.IntN(3)],
		)
		s.scheduleAttempt(delay, created, kind, uint32(s.random.IntN(5)/4))
	}
}

// enlargeRequest gives a request some of a real one's duration, sizes and choices.
func (s *simulation) enlargeRequest(enlarged *request) {
	content := &enlarged.body
	enlarged.stream = s.drawPercent(50)
	content.eventCount = 1 + s.random.Uint32N(maxEventCount)
	if s.drawPercent(70) {
		content.serviceTime = s.drawDuration(0, maxServiceTime)
	}
	if s.drawPercent(50) {
		content.eventBytes = s.random.Uint32N(maxOutputBytes / content.eventCount)
	}
	if s.drawPercent(30) {
		content.choiceCount = 2 + s.random.Uint32N(2)
	}
	if s.drawPercent(20) {
		content.image = make([]byte, s.random.IntN(maxRequestBytes*3/4))
	}
}

// drawDisconnect makes some clients leave. Those of long streams do so most often.
func (s *simulation) drawDisconnect(sent *attempt) {
	percent, serviceTime := 12, sent.request.body.serviceTime
	if sent.request.stream && serviceTime > s.ServiceTime || s.SettlementFault == UnreadDisconnects {
		percent = 50
	}
	if s.drawPercent(percent) {
		limit := drawElement(s, serviceTime/maxEventCount, serviceTime, 2*s.ServiceTime)
		s.scheduleExternal(s.drawDuration(0, limit), func() { s.disconnectClient(sent) })
	}
}

func (s *simulation) scheduleAttempt(delay time.Duration, of *request, kind lifecycle.Kind, variant uint32) {
	s.scheduleExternal(delay, func() {
		if s.now < s.faultsEnd {
			s.drawDisconnect(s.submitAttempt(of, kind, variant))
		}
	})
}

// submitAttempt sends one HTTP request to a random gateway.
func (s *simulation) submitAttempt(of *request, kind lifecycle.Kind, variant uint32) *attempt {
	return s.submitAttemptTo(s.drawGateway(of.tenant), of, kind, variant)
}

func (s *simulation) submitAttemptTo(target *gateway, of *request, kind lifecycle.Kind, variant uint32) *attempt {
	content := of.body
	content.variant = variant
	data := codec.Append(nil, &content)
	size := protocol.RequestSize{
		BodyBytes:    uint32(len(data)),
		PromptTokens: 25,
		MaxTokens:    max(content.eventCount, 16) * content.choiceCount,
	}
	if content.choiceCount > 1 {
		size.Sequences = content.choiceCount
	}
	sent := &attempt{request: of, variant: variant, gateway: target, Request: lifecycle.Request{
		Kind: kind,
		Body: data,
		Async: kind == lifecycle.KindExecute && s.AdversarialClients && !of.stream &&
			s.drawPercent(10),
		Wait: s.drawDuration(0, time.Second),
		Attempt: protocol.Attempt{
			Tenant:      of.tenant,
			Key:         protocol.KeyID(of.tenant),
			Model:       1,
			RequestID:   of.id,
			BodyHash:    xxh3.Hash(data),
			Size:        size,
			Stream:      of.stream,
			GeneratedID: of.generatedID && len(of.attempts) == 0,
		},
	}}
	sent.Attachment = sent
	if s.AdversarialClients && content.eventBytes > 0 && s.drawPercent(40) {
		sent.bufferBytes = 1 + s.random.IntN(maxOutputBytes/4)
		sent.stalledUntil = s.now + s.drawDuration(0, maxServiceTime)
	}
	if of.oversize {
		sent.Attempt.Size.BodyBytes = maxRequestBytes + 1
	}
	of.attempts, target.attempts = append(of.attempts, sent), append(target.attempts, sent)
	s.openAttemptCount++
	if target.dead {
		sent.isLost = true
		s.finishAttempt(sent)
		return sent
	}
	sentAt := s.now
	target.schedule(0, func() {
		sent.submittedAt, sent.wasGatewayReady = s.now, target.wasReady
		target.resolveAlias(sent)
		if target.processor != nil {
			sent.submittedAt, sent.InputAge = sentAt, s.now-sentAt
			target.spend(s.Costs.Submit)
		}
		target.step(func(now time.Duration) { target.lifecycle.Submit(now, &sent.Request) })
	})
	return sent
}

func (s *simulation) disconnectClient(sent *attempt) {
	target := sent.gateway
	target.schedule(0, func() {
		if sent.submittedAt != 0 && sent.finishedAt == 0 {
			sent.isDisconnected = true
			sent.leftAt = s.now
			sent.receivedBeforeLeaving = len(sent.streamed)
			readDisconnect := func() {
				target.step(func(now time.Duration) { target.lifecycle.Abandon(now, &sent.Request) })
			}
			if s.SettlementFault == UnreadDisconnects && !sent.request.stream {
				target.schedule(s.drawDuration(0, maxDisconnectDelay), readDisconnect)
			} else {
				readDisconnect()
			}
		}
	})
}

// finishAttempt ends an attempt. The client retries anything but a completion, whether or not that is useful.
func (s *simulation) finishAttempt(sent *attempt) {
	if sent.finishedAt != 0 {
		s.history.fail(P4, "%v is answered twice", sent)
	}
	sent.finishedAt = s.now
	s.openAttemptCount--
	if sent.Delivery.HasOutput && len(sent.streamed)+len(sent.Delivery.Response) > maxOutputBytes/2 {
		s.result.LargeResponses++
	}
	if s.Log != nil {
		s.logf("%v ends: lost %v, reason %d, %+v", sent, sent.isLost, sent.EndReason, sent.Status)
	}
	of := sent.request
	if sent.Kind == lifecycle.KindExecute && !sent.isCompleted() && of.retryCount > 0 &&
		(!of.generatedID || !sent.isLost) {
		of.retryCount--
		s.scheduleAttempt(s.drawDuration(0, 500*time.Millisecond), of, lifecycle.KindExecute, sent.variant)
	}
}
