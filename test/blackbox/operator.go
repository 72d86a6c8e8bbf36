package blackbox

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// keyChangeBound is the promised time from the creation or revocation of a key to its effect on every gateway.
	keyChangeBound = time.Second
	// keyInterval is the time between two new keys, and between two oversized requests.
	keyInterval = 2 * time.Second
	// exportInterval is the time between two continuations of the audit export.
	exportInterval = 5 * time.Second
	// maxRequestBytes is the default of a contract's max_request_bytes.
	maxRequestBytes = 1 << 20
)

// sendPeriodicRequests starts the life cycle of a new key, and sends an oversized request, every keyInterval.
// The oversized request's tenant offers more than its floor, so a floor that it used would violate P1.
func (l *load) sendPeriodicRequests() {
	// The difference moves them through the window.
	for count := 0; l.waitFor(keyInterval - 70*time.Millisecond); count++ {
		l.group.Go(func() { l.useAndRevokeKey(l.plan.Tenants[0], count) })
		oversized := request{
			tenant:       l.plan.Tenants[1],
			id:           fmt.Sprint("oversized-", count),
			outputTokens: 2,
			paddingBytes: maxRequestBytes,
		}
		l.group.Go(func() { l.postCompletion(kindOversized, oversized, count) })
	}
}

// useAndRevokeKey creates a key, uses it on every gateway and revokes it. It then tries the key on every gateway at
// keyChangeBound, and again at doubling intervals, across the later faults.
func (l *load) useAndRevokeKey(tenant Tenant, keyIndex int) {
	var key struct {
		ID     int
		Secret string
	}
	output, err := l.plan.runCommand(l.ctx, "key", "create", tenant.Name, "--json")
	if errors.Join(err, json.Unmarshal(output, &key)) != nil || !l.waitFor(keyChangeBound) {
		return
	}
	tenant.APIKey = key.Secret
	var group sync.WaitGroup
	for i := range l.plan.GatewayURLs {
		group.Go(func() {
			l.postCompletion(kindNew, request{tenant: tenant, id: fmt.Sprint("key-", keyIndex, "-", i), outputTokens: 2}, i)
		})
	}
	group.Wait()
	l.waitFor(keyInterval) // A fault can begin meanwhile, so some revocations happen while a gateway is paused or cut off.
	if _, err := l.plan.runCommand(l.ctx, "key", "revoke", fmt.Sprint(key.ID)); err != nil {
		return
	}
	for delay := keyChangeBound; l.waitFor(delay); delay *= 2 {
		for i := range l.plan.GatewayURLs {
			l.group.Go(func() {
				l.postCompletion(
					kindRevokedKey,
					request{tenant: tenant, id: fmt.Sprint("revoked-", keyIndex, "-", i, "-", delay), outputTokens: 2},
					i,
				)
			})
			l.group.Go(func() {
				l.queryRequest(
					kindRevokedKey,
					http.MethodGet,
					request{tenant: tenant, id: fmt.Sprint("key-", keyIndex, "-", i)},
					i,
					0,
				)
			})
		}
	}
}

// continueExport appends the audit records after the last exported cursor to directory's resumedAuditFile.
// It keeps the whole lines that precede an error, which are documented to be correct.
func (p *Plan) continueExport(ctx context.Context, directory string) error {
	arguments := []string{"audit", "export"}
	var position struct{ Cursor string }
	if readValue(directory, cursorFile, &position) == nil {
		arguments = append(arguments, "--after", position.Cursor)
	}
	output, exportError := p.readAuditLog(ctx, arguments...)
	end := bytes.LastIndexByte(output, '\n')
	if end < 0 {
		return exportError
	}
	file, err := os.OpenFile(filepath.Join(directory, resumedAuditFile), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(output[:end+1])
	lastLine := output[bytes.LastIndexByte(output[:end], '\n')+1 : end]
	return errors.Join(exportError, err, file.Close(), os.WriteFile(filepath.Join(directory, cursorFile), lastLine, 0o600))
}

// checkResumedExport compares the export that was continued through the faults with the final one,
// for the records about requests.
func (c *checker) checkResumedExport() {
	type recordKey struct {
		recordType, id, tenant, worker string
		time                           time.Time
	}
	differences := map[recordKey]int{}
	for sign, records := range map[int][]AuditRecord{1: c.ResumedAudit, -1: c.Audit} {
		for i := range records {
			if r := &records[i]; r.ID != "" {
				differences[recordKey{r.Type, r.ID, r.Tenant, r.Worker, r.Time}] += sign
			}
		}
	}
	for key, difference := range differences {
		c.expect("P6 a continued export loses and repeats no record", difference == 0, key.recordType, key.id, difference)
	}
}
