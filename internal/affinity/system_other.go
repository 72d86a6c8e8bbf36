//go:build !linux

package affinity

import (
	"errors"
	"time"
)

func listCores() []int { return nil }

func setCores(int, []int) {}

func readCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
