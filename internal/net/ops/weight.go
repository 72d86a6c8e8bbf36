package ops

import (
	"fmt"
	"net/http"
	"strconv"
)

// maxWeight is the weight of a node that should get its full share of the traffic.
const maxWeight = 100

// SetWeight sets the function that returns the node's weight for load balancers, in percent.
func (s *Server) SetWeight(getWeight func() int) { s.getWeight.Store(&getWeight) }

// serveReadiness answers /readyz. A low weight fails it only if the caller asks for that, with min_weight: a
// balancer that has only slow nodes must keep using them.
func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	weight := (*s.getWeight.Load())()
	writer.Header().Set("Floorguard-Weight", strconv.Itoa(weight))
	err := (*s.checkReadiness.Load())()
	if query := request.URL.Query(); query.Has("min_weight") {
		minWeight, parseErr := strconv.Atoi(query.Get("min_weight"))
		if parseErr != nil || minWeight < 0 || minWeight > maxWeight {
			http.Error(writer, fmt.Sprintf("min_weight must be an integer from 0 to %d", maxWeight), http.StatusBadRequest)
			return
		}
		if err == nil && weight < minWeight {
			err = fmt.Errorf("slower than its peers: weight %d is below min_weight %d", weight, minWeight)
		}
	}
	writeResult(writer, err, http.StatusServiceUnavailable)
}

// serveAgentCheck answers HAProxy's agent check, which reads one line and no HTTP header.
func (s *Server) serveAgentCheck(writer http.ResponseWriter, _ *http.Request) {
	conn, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = fmt.Fprintf(conn, "%d%%\n", (*s.getWeight.Load())())
	_ = conn.Close()
}
