package model

import "math"

// vector has one element for each of a filter's three parameters.
type vector [3]float64

func (v *vector) dot(other *vector) float64 { return v[0]*other[0] + v[1]*other[1] + v[2]*other[2] }

// filter is a Kalman filter over three parameters that drift as random walks.
type filter struct {
	Mean       vector    `json:"mean"`
	Covariance [3]vector `json:"covariance"`
}

func newFilter(mean, variance vector) filter {
	f := filter{Mean: mean}
	for index := range variance {
		f.Covariance[index][index] = variance[index]
	}
	return f
}

// update absorbs one observation whose prediction, with the given gradient in the
// parameters, was too low by residual. An outlier is down-weighted (Huber's loss).
// update returns the residual in standard deviations.
func (f *filter) update(gradient *vector, residual, noiseVariance float64) float64 {
	const outlierDeviations = 2.5
	gain := vector{f.Covariance[0].dot(gradient), f.Covariance[1].dot(gradient), f.Covariance[2].dot(gradient)}
	variance := gain.dot(gradient) + noiseVariance
	deviations := residual / math.Sqrt(variance)
	weight := 1 / variance
	if magnitude := math.Abs(deviations); magnitude > outlierDeviations {
		weight *= outlierDeviations / magnitude
	}
	for row := range gain {
		f.Mean[row] += gain[row] * weight * residual
		for column := range gain {
			f.Covariance[row][column] -= gain[row] * gain[column] * weight
		}
	}
	return deviations
}

// addVariance adds process noise, without raising any variance above its limit.
func (f *filter) addVariance(amount vector, scale float64, limit *vector) {
	for index := range amount {
		variance := &f.Covariance[index][index]
		*variance = max(*variance, min(*variance+amount[index]*scale, limit[index]))
	}
}

// isValid reports whether the filter's values are in the range that updates can produce.
func (f *filter) isValid() bool {
	const limit = 100
	for row, mean := range f.Mean {
		if !(math.Abs(mean) < limit && f.Covariance[row][row] >= 0) {
			return false
		}
		for _, value := range f.Covariance[row] {
			if !(math.Abs(value) < limit) {
				return false
			}
		}
	}
	return true
}

func clamp(value, lower, upper float64) float64 { return min(max(value, lower), upper) }
