package load

import (
	"maps"
	"math"
	"slices"
	"time"
)

// step is the ratio between a Histogram's buckets, and so the most that it overstates a time by.
const step = 1.02

// A Histogram counts times by bucket. Unlike quantiles, those of several machines can be added up.
type Histogram map[int]int

// Add counts one time.
func (h *Histogram) Add(took time.Duration) {
	h.count(int(math.Ceil(math.Log(float64(max(took, 1)))/math.Log(step))), 1)
}

// Merge adds another's counts.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other {
		h.count(bucket, n)
	}
}

func (h *Histogram) count(bucket, n int) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Len says how many times were counted.
func (h Histogram) Len() (total int) {
	for _, n := range h {
		total += n
	}
	return total
}

// Quantile returns a time that a share q of them, above 0, did not exceed.
func (h Histogram) Quantile(q float64) time.Duration {
	left := int(math.Ceil(q * float64(h.Len())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if left -= h[bucket]; left <= 0 {
			return time.Duration(math.Pow(step, float64(bucket)))
		}
	}
	return 0
}
