package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// The boundary values of each type, as text.
var (
	boundaryTimes = []string{
		"9999-12-31T23:59:59-05:00", "9999-12-31T23:59:59Z", "9999-12-31T23:59:59.999999999-23:59",
		"9999-12-31T00:00:00+24:00", "0000-01-01T00:00:00+01:00", "0001-01-01T00:00:00Z", "1969-12-31T23:59:59Z",
		"1970-01-01T00:00:01Z", "2262-04-11T23:47:17Z", "2400-01-01T00:00:00Z",
	}
	boundaryIntegers = []string{
		"-9223372036854775808", "-1", "0", "1", "255", "256", "65536", "100000000", "2147483647", "2147483648",
		"4294967295", "4294967296", "17179869183", "9223372036854775807", "18446744073709551615", "18446744073709551616",
	}
	boundaryDurations = []string{"-1ns", "0s", "1ns", "1s", "87600h", "2562047h47m16.854775807s", "2562048h"}
	boundaryFloats    = []string{"-0.001", "0", "0.001", "1000", "1e308", "5e-324", ".nan", ".inf"}
	boundaryStrings   = []string{"", " ", "\x00", "..", "%", `"<é>\`, strings.Repeat("x", 255), strings.Repeat("x", 5000)}
	allBoundaryValues = slices.Concat(boundaryTimes, boundaryIntegers, boundaryDurations, boundaryFloats, boundaryStrings)
)

// boundaryCluster has the tenants acme and hobby, and a connection to each API.
type boundaryCluster struct {
	*testCluster
	client                       *http.Client
	gatewayURL, adminURL, apiKey string
}

func startBoundaryCluster(t *testing.T) *boundaryCluster {
	c := startDev(t, t.TempDir(), "--guards", "1", "--gateways", "1", "--workers", "1",
		"--capacity-tokens-per-second", "100000")
	transport := c.newAdminTransport()
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, len(allBoundaryValues)
	t.Cleanup(transport.CloseIdleConnections)
	cluster := &boundaryCluster{c, &http.Client{Transport: transport}, c.file.ListNodes(pki.RoleGateway)[0].URL,
		c.file.FindNode("guard-1").AdminURL, c.createKey("key", "create", "acme").Secret}
	c.waitForCompletionStatus(cluster.apiKey, http.StatusOK)
	return cluster
}

// checkResponse sends one request, and returns its status. The response must be whole, and no internal error.
func (c *boundaryCluster) checkResponse(method, address, token, body string) (statusCode int, responseBody []byte) {
	request, err := http.NewRequest(method, address, strings.NewReader(body))
	require.NoError(c, err)
	request.Header.Set("Authorization", "Bearer "+token)
	if method != http.MethodGet && strings.HasPrefix(address, c.adminURL) &&
		!strings.HasSuffix(address, "fencing-tokens") {
		var issued map[string]json.Number
		_, data := c.checkResponse(http.MethodPost, c.adminURL+"/v1/fencing-tokens", token, "")
		if json.Unmarshal(data, &issued) == nil {
			request.Header.Set("Floorguard-Fencing-Token", issued["fencing_token"].String())
		}
	}
	description := fmt.Sprintf("%s %.300s %.600s", method, address, body)
	response, err := c.client.Do(request)
	if !assert.NoError(c, err, description) {
		return 0, nil
	}
	defer func() { _ = response.Body.Close() }()
	responseBody, err = io.ReadAll(response.Body)
	assert.NoError(c, err, description)
	assert.NotContains(c, []int{http.StatusInternalServerError, http.StatusPreconditionRequired}, response.StatusCode,
		"%s: %s", description, responseBody)
	if response.Header.Get("Content-Type") == "application/json" {
		assert.True(c, json.Valid(responseBody), "%s: %d %q", description, response.StatusCode, responseBody)
	}
	return response.StatusCode, responseBody
}

// checkReads reads everything that shows stored values.
func (c *boundaryCluster) checkReads() {
	for _, path := range []string{"/v1/status", "/v1/keys", "/v1/tokens", "/v1/activity", "/v1/history", "/v1/revocations"} {
		c.checkResponse(http.MethodGet, c.adminURL+path, c.file.AdminToken, "")
	}
	for _, path := range []string{"/v1/contracts", "/v1/models", "/v1/usage"} {
		c.checkResponse(http.MethodGet, c.gatewayURL+path, c.apiKey, "")
	}
}

func (c *boundaryCluster) requireWorkingCluster() {
	c.checkReads()
	require.False(c, c.Failed())
	c.waitForCompletionStatus(c.apiKey, http.StatusOK)
	for _, command := range []string{"status", "key list", "usage --json", "report --json", "audit export"} {
		c.requireSuccess(strings.Fields(command)...)
	}
	for _, node := range c.file.Nodes {
		require.True(c, isRunning(node.PID), node.Name)
	}
}

func TestBoundaryValuesInURLs(t *testing.T) {
	t.Parallel()
	c := startBoundaryCluster(t)
	const groupPath = "/v1/audit/groups/1/"
	for _, api := range []struct {
		address, token string
		routes         []string // $ is the value.
	}{
		{c.gatewayURL, c.apiKey, []string{
			"GET /v1/usage?from=$", "GET /v1/usage?to=$", "GET /v1/usage?from=$&to=$", "GET /v1/models/$",
			"GET /v1/requests/$", "GET /v1/requests?request_id=$&wait=$", "GET /v1/requests/a?wait=$", "DELETE /v1/requests/$",
		}},
		{c.adminURL, c.file.AdminToken, []string{
			"GET /v1/status?summary=$", "GET /v1/status?page=$", "GET /v1/status?page=0&search=$&tenant=$&model=$",
			"GET /v1/status?page=0&order=$", "GET /v1/history?range=$", "GET /v1/history?tenant=$",
			"GET /v1/activity?windows=$", "GET /v1/activity?tenant=$", "GET /v1/node?summary=$", "GET /v1/node/peers/$",
			"GET /v1/keys?after=$", "GET /v1/audit/groups/$/segments", "GET " + groupPath + "segments?through=$",
			"GET " + groupPath + "entries?first=$&last=$", "GET " + groupPath + "entries?first=1&last=$&head=$",
			"GET " + groupPath + "entries?first=1&last=$", "GET " + groupPath + "rollup?first=$&last=$",
			"GET " + groupPath + "usage?tenant=1&from=$&to=$", "GET " + groupPath + "usage?tenant=$&from=0&to=1&through=$",
			"GET " + groupPath + "may-contain?first=$&last=$&hashes=$",
			"DELETE /v1/tokens/$", "DELETE /v1/members/$", "DELETE /v1/shards/$", "PUT /v1/workers/$/drain",
		}},
	} {
		var senders sync.WaitGroup // Some requests wait for their timeout.
		for index, route := range api.routes {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for _, value := range allBoundaryValues {
				method, path, _ := strings.Cut(route, " ")
				for strings.Contains(path, "$") {
					path = strings.Replace(path, "$", url.QueryEscape(value), 1)
					value = allBoundaryValues[random.IntN(len(allBoundaryValues))]
				}
				senders.Go(func() { c.checkResponse(method, api.address+path, api.token, "") })
			}
			senders.Wait()
		}
	}
	c.requireWorkingCluster()
}

// literal is a value in JSON and YAML, without quotes.
type literal string

// listMutations returns copies of the valid document base, of type documentType. In each, one field has a boundary
// value. tag selects the names of the fields, and the notation of durations.
func listMutations(documentType reflect.Type, tag string, base any) (mutations []any) {
	var texts []string
	switch kind := documentType.Kind(); {
	case kind == reflect.Pointer:
		return listMutations(documentType.Elem(), tag, base)
	case documentType == reflect.TypeFor[time.Time]():
		texts = boundaryTimes
	case documentType == reflect.TypeFor[time.Duration]() && tag == "yaml":
		texts = boundaryDurations
	case kind == reflect.String:
		texts = boundaryStrings
	case kind == reflect.Bool:
		return []any{true, false}
	case kind == reflect.Slice:
		elements, _ := base.([]any)
		for _, element := range listMutations(documentType.Elem(), tag, append(elements, nil)[0]) {
			mutations = append(mutations, []any{element})
		}
	case kind == reflect.Map:
		for _, value := range listMutations(documentType.Elem(), tag, nil) {
			mutations = append(mutations, map[string]any{"sim": value})
		}
	case kind == reflect.Struct:
		fields, _ := base.(map[string]any)
		for _, field := range reflect.VisibleFields(documentType) {
			name, _, _ := strings.Cut(field.Tag.Get(tag), ",")
			if name == "" {
				continue
			}
			for _, value := range listMutations(field.Type, tag, fields[name]) {
				mutation := map[string]any{name: value}
				for other, value := range fields {
					if other != name {
						mutation[other] = value
					}
				}
				mutations = append(mutations, mutation)
			}
		}
	default:
		for _, text := range map[bool][]string{true: boundaryFloats, false: boundaryIntegers}[kind == reflect.Float64] {
			mutations = append(mutations, literal("@"+text+"@"))
		}
	}
	for _, text := range texts {
		mutations = append(mutations, text)
	}
	return mutations
}

// listMutatedDocuments is listMutations for JSON text, which is also YAML.
func listMutatedDocuments[T any](t *testing.T, tag, base string) (documents []string) {
	var decoded any
	require.NoError(t, json.Unmarshal([]byte(base), &decoded))
	for _, mutation := range listMutations(reflect.TypeFor[T](), tag, decoded) {
		encoded, err := json.Marshal(mutation)
		require.NoError(t, err)
		documents = append(documents, strings.NewReplacer(`"@`, "", `@"`, "").Replace(string(encoded)))
	}
	return documents
}

func TestBoundaryValuesInAdminRequestBodies(t *testing.T) {
	t.Parallel()
	c := startBoundaryCluster(t)
	var senders sync.WaitGroup // The response for a new key takes a second.
	for index, body := range listMutatedDocuments[[]admin.KeyHash](t, "json", `[{"tenant": "acme", "sha256": "HASH"}]`) {
		body = strings.Replace(body, "HASH", fmt.Sprintf("%064d", index), 1)
		senders.Go(func() { c.checkResponse(http.MethodPost, c.adminURL+"/v1/keys", c.file.AdminToken, body) })
		time.Sleep(pollInterval) // A request with an earlier fencing token would be refused.
	}
	senders.Wait()
	for path, bodies := range map[string][]string{
		"/v1/gateways/retire": listMutatedDocuments[admin.RetireRequest](t, "json", `{"all": true}`),
		"/v1/shards":          listMutatedDocuments[admin.ShardPlacement](t, "json", `{"id": 5, "replicas": ["guard-1"]}`),
		"/v1/members":         listMutatedDocuments[admin.Member](t, "json", `{"name": "guard-1", "address": "x"}`),
		"/v1/moves":           listMutatedDocuments[admin.Move](t, "json", `{"tenant": "acme", "shard": 0}`),
		"/v1/drains":          listMutatedDocuments[admin.DrainRequest](t, "json", `{"drained": true}`),
		"/v1/revocations":     listMutatedDocuments[admin.Revocation](t, "json", `{"name": "unused"}`),
		"/v1/plan": listMutatedDocuments[admin.ApplyRequest](t, "json", `{"models": [{"name": "sim"}], `+
			`"tenants": [{"name": "acme", "contracts": [{"model": "sim", "floor_rps": 5, "deadline_ms": 5000}]}]}`),
	} {
		for _, body := range bodies {
			c.checkResponse(http.MethodPost, c.adminURL+path, c.file.AdminToken, body)
		}
	}
	c.requireWorkingCluster()
}

func TestBoundaryValuesInTheTenantsFile(t *testing.T) {
	t.Parallel()
	c := startBoundaryCluster(t)
	const tenants = `"tenants": [{"name": "acme", "opaque_idempotency_keys": true, ` + // It cannot be unset.
		`"contracts": [{"model": "sim", "deadline_ms": 1000, `
	restored := `{"settings": {"request_timeout": "10m", "queue_timeout": "10s", "request_id_retention": "24h"}, ` +
		`"models": [{"name": "sim"}], ` + tenants + `"floor_rps": 5}]}]}`
	documents := slices.Concat(listMutatedDocuments[config.TenantsFile](t, "yaml", restored),
		listMutatedDocuments[config.TenantsFile](t, "yaml", "{"+tenants+`"floor_tokens_per_second": 50}]}]}`))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(documents), func(i, j int) {
		documents[i], documents[j] = documents[j], documents[i]
	})
	acceptedCount := 0
	for _, document := range documents {
		file, err := config.DecodeTenants("tenants.yaml", strings.NewReader(document))
		if err != nil {
			require.ErrorContains(t, err, "tenants.yaml: line 1: ")
			continue
		}
		body, err := json.Marshal(file)
		require.NoError(t, err, document)
		if statusCode, _ := c.checkResponse(
			http.MethodPost, c.adminURL+"/v1/apply", c.file.AdminToken, string(body)); statusCode == http.StatusOK {
			acceptedCount++
			c.checkReads()
		}
		require.False(t, t.Failed(), document)
	}
	require.Greater(t, acceptedCount, len(documents)/5)
	c.requireSuccess("apply", "-f", writeFile(t, restored))
	c.requireWorkingCluster()
}

// The largest value of every field must leave the tenant's requests working.
func TestLargestTermsServeRequests(t *testing.T) {
	t.Parallel()
	c := startBoundaryCluster(t)
	const maxUint32, maxDuration = "4294967295", "2562047h47m16.854775807s"
	c.requireSuccess("apply", "--wait", "-f", writeFile(t, strings.NewReplacer("MAX", maxUint32,
		"DURATION", maxDuration).Replace(`
settings: {request_timeout: DURATION, queue_timeout: DURATION, request_id_retention: DURATION}
tenants:
- name: acme
  weight: MAX
  limits: {requests_per_second: MAX, max_concurrency: MAX, tokens_per_minute: 9223372036854775807}
  contracts:
  - {model: sim, floor_tokens_per_second: 50, deadline_ms: MAX, burst: MAX, max_request_tokens: MAX,
     ends_at: "9999-12-31T23:59:59-05:00"}
`)))
	_, body := c.checkResponse(http.MethodGet, c.gatewayURL+"/v1/contracts", c.apiKey, "")
	require.Contains(t, string(body), `"ends_at":"9999-12-31T23:59:59Z"`)
	c.waitForCompletionStatus(c.createKey("key", "create", "hobby", "--expires", boundaryTimes[0]).Secret, http.StatusOK)
	statusCode, body := c.checkResponse(http.MethodGet, c.gatewayURL+"/v1/usage?to="+boundaryTimes[0], c.apiKey, "")
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, string(body), `"to":"9999-12-31T23:59:59Z"`)
	require.Contains(t, c.requireSuccess("usage", "--json", "--to", boundaryTimes[0]), "9999-12-31T23:59:59Z")
	c.requireWorkingCluster()
}
