package admin

import (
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
