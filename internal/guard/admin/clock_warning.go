package admin

import (
	"fmt"
	"time"
)

// maxWallOffset is the difference from cluster time above which a wall clock is reported.
const maxWallOffset = time.Minute

// listClockWarnings takes the reporting guard's wall clock minus cluster time.
func listClockWarnings(guardName string, wallOffset time.Duration) []string {
	if wallOffset.Abs() <= maxWallOffset {
		return nil
	}
	direction := "behind"
	if wallOffset > 0 {
		direction = "ahead of"
	}
	return []string{fmt.Sprintf("the wall clock of %s is %s %s cluster time, which dates windows and bills",
		guardName, wallOffset.Abs().Round(time.Second), direction)}
}
