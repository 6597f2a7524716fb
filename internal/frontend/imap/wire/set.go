package wire

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2"
)

// Star stands for "*" in a Range: the highest number in use.
const Star = 0

// Range is the numbers from one end to the other, both included.
type Range struct{ From, To uint32 }

// Set is a sequence set, of either UIDs or sequence numbers.
type Set struct {
	Ranges []Range // as the client wrote them
	Saved  bool    // "$" was among them: the saved result of a search (RFC 5182)
}

// Set reads a sequence set.
func (r *Reader) Set() (set Set) {
	number := func() uint32 {
		if r.Take("*") {
			return Star
		}
		return uint32(r.Number(1, math.MaxUint32))
	}
	for more := true; more; more = r.Take(",") {
		if r.Take("$") {
			set.Saved = true
			continue
		}
		from := number()
		to := from
		if r.Take(":") {
			to = number()
		}
		set.Ranges = append(set.Ranges, Range{from, to})
	}
	return set
}

// Resolve returns the set's ranges with star in place of "*": each ascending, in order, and disjoint.
func (s Set) Resolve(star uint32) []Range {
	ranges := make([]Range, len(s.Ranges))
	for i, r := range s.Ranges {
		from, to := cmp.Or(r.From, star), cmp.Or(r.To, star)
		ranges[i] = Range{min(from, to), max(from, to)}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.From <= merged[last].To {
			merged[last].To = max(merged[last].To, r.To)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// Numbers is a sequence set being written. It keeps the order in which numbers are added.
type Numbers []Range

// NumbersOf returns the members of a bitmap.
func NumbersOf(b *roaring.Bitmap) (n Numbers) {
	for from, end := range b.Ranges() {
		n.add(Range{from, uint32(end - 1)})
	}
	return n
}

// Add appends a number.
func (n *Numbers) Add(number uint32) { n.add(Range{number, number}) }

func (n *Numbers) add(r Range) {
	if last := len(*n) - 1; last >= 0 && (*n)[last].To+1 == r.From {
		(*n)[last].To = r.To
		return
	}
	*n = append(*n, r)
}

func (n Numbers) String() string {
	var text []byte
	for i, r := range n {
		if i > 0 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(text, uint64(r.From), 10)
		if r.To != r.From {
			text = strconv.AppendUint(append(text, ':'), uint64(r.To), 10)
		}
	}
	return string(text)
}
