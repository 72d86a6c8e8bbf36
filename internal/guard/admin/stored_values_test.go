package admin

import (
	"cmp"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestValuesThatAnEarlierReleaseStoredAreUsable(t *testing.T) {
	const never = "9999-12-31T23:59:59-05:00"
	parsed, err := time.Parse(time.RFC3339, never)
	require.NoError(t, err)
	end := protocol.Window(parsed.Unix())
	stored := catalog.Key{ID: 1, Tenant: 1, Hash: catalog.HashSecret([]byte("key")), Expires: end.Start()}
	current := new(catalog.Catalog).Apply(&catalog.Change{
		Settings:     []catalog.Settings{{RequestTimeout: math.MaxInt64, RequestIDRetention: math.MaxInt64}},
		Shards:       []catalog.Shard{{}},
		Tenants:      []catalog.Tenant{{ID: 1, Name: "acme"}},
		Models:       []catalog.Model{{ID: 1, Name: "sim"}},
		Keys:         []catalog.Key{stored},
		PlansVersion: 1,
		Plans:        catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1, FloorRPS: 1, EndsAt: end}}}},
	})
	for _, result := range []any{convertKey(current, stored), listContracts(current, make([]replicaReport, 1))} {
		recorder := httptest.NewRecorder()
		writeResponse(recorder, result, nil)
		require.Contains(t, recorder.Body.String(), `"9999-12-31T23:59:59Z"`)
	}
	require.Positive(t, current.Settings.RequestTimeout+current.Settings.RequestIDRetention)

	repeated, err := keyHandlers{kind: APIKeys}.buildKey(current,
		KeyHash{KeySpec{Tenant: "acme", Expires: parsed}, formatSecretHash("key")})
	require.NoError(t, err)
	require.NoError(t, control.CreateKeys([]catalog.Key{repeated})(current, new(catalog.Change)))
}

func TestResultThatCannotBeEncodedIsAnError(t *testing.T) {
	recorder := httptest.NewRecorder()
	writeResponse(recorder, math.NaN(), nil)
	require.Equal(t, http.StatusInternalServerError, recorder.Code)
	require.Contains(t, recorder.Body.String(), "encode the response")
}

func TestImportCanBeRepeatedAfterItsTenantIsDeleted(t *testing.T) {
	current := mustApplyFile(t, newCatalogWithPools(), "tenants: [{name: acme}, {name: hobby}]", false)
	importKeys := func(tenantsBySecret map[string]string) error {
		var keys []catalog.Key
		for secret, tenant := range tenantsBySecret {
			key, err := keyHandlers{kind: APIKeys}.buildKey(current, KeyHash{KeySpec{Tenant: tenant}, formatSecretHash(secret)})
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		next, err := control.Preview(current, current.Time, control.CreateKeys(keys))
		current = cmp.Or(next, current)
		return err
	}
	require.NoError(t, importKeys(map[string]string{"old": "acme"}))
	for _, file := range []string{"tenants: [{name: hobby}]", "tenants: [{name: acme}, {name: hobby}]"} {
		current = mustApplyFile(t, current, file, true)
		require.NoError(t, importKeys(map[string]string{"old": "acme", file: "hobby"}))
		require.Nil(t, current.Authenticate([]byte("old")))
		require.NotNil(t, current.Authenticate([]byte(file)))
	}
	require.ErrorContains(t, importKeys(map[string]string{"old": "hobby"}), "with another tenant")
	current = mustApplyFile(t, current, "tenants: [{name: hobby}]", true)
	require.ErrorContains(t, importKeys(map[string]string{"new": "acme"}), "does not exist")
}

func TestApplyShowsTheByteRateThatGatewaysReserve(t *testing.T) {
	contract := &catalog.Contract{FloorRPS: 20, Deadline: time.Second, MaxRequestBytes: catalog.DefaultMaxRequestBytes}
	require.Contains(t, listContractFields(contract), field{"floor_bytes_per_second", int64(20 << 20)})
}

func TestWithdrawnWorkerIsNotShownAsLost(t *testing.T) {
	for _, liveness := range []catalog.Liveness{catalog.Expired, catalog.Lost} {
		for _, worker := range []catalog.Worker{{Drained: true}, {Health: protocol.WorkerStopping}} {
			worker.Liveness = liveness
			state, _ := describeWorker(&worker, "", "")
			require.Equal(t, "offline", state)
		}
	}
	state, _ := describeWorker(&catalog.Worker{Liveness: catalog.Lost}, "", "")
	require.Equal(t, "lost", state)
}
