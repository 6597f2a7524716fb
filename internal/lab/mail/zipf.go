package mail

import (
	"math/rand/v2"
	"slices"
)

// Zipf picks recipients: number k, from 0, in proportion to 1/(k+1). The
// standard library's Zipf can't do this classic exponent of 1.
type Zipf struct{ cumulative []float64 }

// NewZipf returns a distribution over 0 to n-1. It is safe for concurrent use.
func NewZipf(n int) Zipf { return NewZipfFrom(n, 1) }

// NewZipfFrom picks k in proportion to 1/(k+first). That is what every m'th rank of a larger distribution looks like.
func NewZipfFrom(n int, first float64) Zipf {
	z := Zipf{make([]float64, n)}
	sum := 0.0
	for k := range n {
		sum += 1 / (float64(k) + first)
		z.cumulative[k] = sum
	}
	return z
}

// Weight returns the sum of the proportions.
func (z Zipf) Weight() float64 { return z.cumulative[len(z.cumulative)-1] }

// Fraction returns how likely a number is.
func (z Zipf) Fraction(k int) float64 {
	if k == 0 {
		return z.cumulative[0] / z.Weight()
	}
	return (z.cumulative[k] - z.cumulative[k-1]) / z.Weight()
}

// Pick draws one number.
func (z Zipf) Pick(r *rand.Rand) int {
	k, _ := slices.BinarySearch(z.cumulative, r.Float64()*z.Weight())
	return k
}
