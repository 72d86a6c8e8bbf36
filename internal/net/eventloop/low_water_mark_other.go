//go:build !linux

package eventloop

// setLowWaterMark does nothing: only Linux reports the input of a full buffer below the mark.
func setLowWaterMark(int, int32) {}
