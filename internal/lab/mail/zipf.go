package mail

import (
	"math/rand/v2"
	"slices"
)

// Zipf picks recipients: number k, from 0, in proportion to 1/(k+1). The
// standard library's Zipf can't do this classic exponent of 1.
type Zipf struct{ cumulative []float64 }

// NewZipf returns a distribution over 0 to n-1. It is safe for concurrent use.
func NewZipf(n int) Zipf {
	z := Zipf{make([]float64, n)}
	sum := 0.0
	for k := range n {
		sum += 1 / float64(k+1)
		z.cumulative[k] = sum
	}
	return z
}

// Pick draws one number.
func (z Zipf) Pick(r *rand.Rand) int {
	k, _ := slices.BinarySearch(z.cumulative, r.Float64()*z.cumulative[len(z.cumulative)-1])
	return k
}
