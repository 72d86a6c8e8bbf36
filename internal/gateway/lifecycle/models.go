package lifecycle

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// ResolveModel sets the pool and the adapter of the attempt from the model that the body names, and reports whether
// the tenant may use that. It does not retain name.
func (r *Request) ResolveModel(current *catalog.Catalog, name string) bool {
	target := current.ResolveModel(r.Attempt.Tenant, name, r.Attempt.RequestID)
	if target.Pool == 0 {
		return false
	}
	r.Attempt.Model, r.Attempt.Adapter = target.Pool, target.Adapter
	if listed := current.FindListedModel(name); listed != nil {
		r.ModelName = listed.Name
	} else {
		r.ModelName = current.GetModel(target.Pool).Name
	}
	return true
}

// resumeRequest starts a request that waited for a fresh catalog. The stale one may have resolved its model wrongly.
func (m *Machine) resumeRequest(request *Request) {
	if request.ModelName != "" && !request.ResolveModel(m.catalog, request.ModelName) {
		m.finishRequest(request, EndModelNotFound)
	} else {
		m.startRequest(request)
	}
}

// adoptTicketModel makes a duplicate dispatch the model of its open ticket, to which its alias may no longer lead.
func (r *Request) adoptTicketModel(update *protocol.Update) {
	r.Attempt.Model, r.Attempt.Adapter = update.Model, update.Adapter
}

// isAdapterUnknown reports whether the request's adapter is newer than the catalog.
func (w *WorkerClient) isAdapterUnknown(request *Request) bool {
	return request.Attempt.Adapter != 0 && w.catalog.GetListedModel(request.Attempt.Adapter) == nil
}

func (w *WorkerClient) getModelNames(request *Request) (names protocol.ModelNames) {
	if len(w.catalog.ListedModels) == 0 && !request.Status.Replayed {
		return names
	}
	if adapter := w.catalog.GetListedModel(request.Attempt.Adapter); adapter != nil {
		return protocol.ModelNames{Requested: request.ModelName, Adapter: adapter.BackendName}
	}
	if request.ModelName != w.catalog.GetModelName(request.Attempt.Model) {
		names.Requested = request.ModelName
	}
	return names
}
