package core

import (
	"testing"

	"github.com/floorguard/floorguard/internal/testing/golden"
)

func TestGoldenMessage(t *testing.T) { golden.Check(t, "message", golden.New[message]) }
