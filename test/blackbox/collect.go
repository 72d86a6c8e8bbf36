package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Collect completes the record in directory after the load and the faults have ended. It looks up every
// acknowledged request ID again, and stores the audit log, the bills and the results of the audit commands.
func Collect(ctx context.Context, plan *Plan, directory string) error {
	var attempts []Attempt
	lookups, err := createLineWriter(directory, lookupsFile)
	if err = errors.Join(err, readLines(directory, attemptsFile, &attempts)); err != nil {
		return err
	}
	c := newClient(plan, lookups)
	c.lookUpTickets(attempts)

	summary := Summary{CommandErrors: map[string]string{}}
	// An unacknowledged ticket may still be open; it must end within requestTimeout.
	for deadline := time.Now().Add(requestTimeout); ; time.Sleep(500 * time.Millisecond) {
		output, err := plan.readAuditLog(ctx, "usage", "--json")
		if err = errors.Join(err, json.Unmarshal(output, &summary)); err != nil {
			return err
		}
		if summary.OpenTickets == 0 || time.Now().After(deadline) {
			break
		}
	}
	var report struct{ Contracts []ContractReport }
	output, err := plan.readAuditLog(ctx, "report", "--json")
	if err = errors.Join(err, json.Unmarshal(output, &report)); err != nil {
		return err
	}
	summary.Contracts = report.Contracts
	for _, tenant := range plan.Tenants {
		bill, err := c.getBill(tenant)
		if err != nil {
			return err
		}
		summary.GatewayBills = append(summary.GatewayBills, bill)
	}
	for _, command := range []string{"verify", "replay"} {
		summary.CommandErrors[command] = ""
		if _, err := plan.readAuditLog(ctx, "audit", command); err != nil {
			summary.CommandErrors[command] = err.Error()
		}
	}
	export, err := plan.readAuditLog(ctx, "audit", "export")
	return errors.Join(
		err,
		plan.continueExport(ctx, directory),
		lookups.file.Close(),
		os.WriteFile(filepath.Join(directory, auditFile), export, 0o600),
		writeValue(directory, summaryFile, summary),
	)
}

// lookUpTickets looks up each request ID that has an acknowledged ticket, once.
func (c *client) lookUpTickets(attempts []Attempt) {
	tenants := map[string]Tenant{}
	for _, tenant := range c.plan.Tenants {
		tenants[tenant.Name] = tenant
	}
	requests := make(chan request)
	var group sync.WaitGroup
	for gatewayIndex := range 16 * c.plan.Workers[0].Slots {
		group.Go(func() {
			for r := range requests {
				c.queryRequest(kindLookup, http.MethodGet, r, gatewayIndex, requestTimeout)
			}
		})
	}
	seen := map[string]bool{}
	for _, a := range attempts {
		if key := formatKey(a.Tenant, a.RequestID); a.Ticket != "" && !seen[key] {
			seen[key] = true
			requests <- request{tenant: tenants[a.Tenant], id: a.RequestID}
		}
	}
	close(requests)
	group.Wait()
}

func (c *client) getBill(tenant Tenant) (bill Bill, err error) {
	httpRequest, err := http.NewRequest(http.MethodGet, c.plan.GatewayURLs[0]+"/v1/usage", nil)
	if err != nil {
		return bill, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+tenant.APIKey)
	response, err := c.http.Do(httpRequest)
	if err != nil {
		return bill, err
	}
	err = json.NewDecoder(response.Body).Decode(&bill)
	return bill, errors.Join(err, response.Body.Close())
}
