package testenv

import (
	"flag"
	"runtime"
	"strconv"
)

// maxParallelClusters use about eight cores, of the ten that `make test-timed` gives a package of process tests.
const maxParallelClusters = 16

// LimitParallelClusters lowers the default of -parallel to maxParallelClusters. Call it from TestMain.
func LimitParallelClusters() {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelClusters))); err != nil {
		panic(err)
	}
}
