package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLoadWithoutALearnerIsOfferedAndUnanswered(t *testing.T) {
	measured := offerLoad(nil, nil, 4, 100_000, 200*time.Millisecond)
	assert.NotEmpty(t, measured.waits)
	assert.Zero(t, measured.answeredCount)
}
