//go:build !linux

package affinity

import (
	"errors"
	"time"
)

func listCores() []int { return nil }

func setCore(int, int) {}

func readCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
