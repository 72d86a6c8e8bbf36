//go:build !linux

package main

import "time"

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
