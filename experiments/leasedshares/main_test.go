package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAnUnfencedLeaseMissesFloorsAndOnlyAfterACrash(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		w := newWorkload(5000, 6, hasCrash)
		for _, chosen := range []design{designCentral, designLeased, designFenced} {
			r := simulate(chosen, w)
			assert.Equal(t, hasCrash && chosen == designLeased, r.missedWindows > 0, "%s, crash %t", chosen, hasCrash)
			assert.Equal(t, chosen != designCentral, r.leaseMessages > 0, chosen)
			assert.Zero(t, r.exceededWindows, chosen)
			assert.Zero(t, r.assuredTwice, chosen)
		}
	}
}
