package admin

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/guard"
)

const (
	// roundTripsPerRequest are one for the admission and one for the outcome.
	roundTripsPerRequest = 2
	// layerDeadlineDivisor sets the part of a deadline that P7 leaves to the layer.
	layerDeadlineDivisor = 3
)

// addRoundTripProblems marks the contracts whose deadlines are too short for the live gateway with
// the longest round trip.
func addRoundTripProblems(contracts []ContractStatus, controlReports []replicaReport) {
	var slowest guard.GatewayContact
	for _, report := range controlReports {
		for _, contact := range report.Gateways {
			if contact.IsLive() && contact.RoundTrip > slowest.RoundTrip {
				slowest = contact
			}
		}
	}
	minDeadlineMS := (layerDeadlineDivisor * roundTripsPerRequest * slowest.RoundTrip).Milliseconds()
	for index := range contracts {
		contract := &contracts[index]
		if contract.DeadlineMS >= minDeadlineMS {
			continue
		}
		contract.addProblem(fmt.Sprintf(
			"a request takes two round trips of %s from %s to the guards, over a third of deadline_ms %d; P7 needs at least %d",
			slowest.RoundTrip.Round(time.Millisecond), slowest.Name, contract.DeadlineMS, minDeadlineMS))
	}
}
