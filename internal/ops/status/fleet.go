package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/support/amount"
)

// Fleet is how all pairs stand. Its health is that of the worst.
type Fleet struct {
	Health Health `json:"health"`
	Pairs  []Pair `json:"pairs"`
}

// JudgeFleet sums pairs up.
func JudgeFleet(pairs []Pair) Fleet {
	f := Fleet{Pairs: pairs}
	for _, p := range pairs {
		f.Health = max(f.Health, p.Health)
	}
	return f
}

// Print writes a headline, that of each pair that isn't well, the worst first, and then the notes, each once.
func (f Fleet) Print(out io.Writer) {
	linked := slices.DeleteFunc(slices.Clone(f.Pairs), func(p Pair) bool { return p.State != Linked })
	unwell := slices.DeleteFunc(slices.Clone(f.Pairs), func(p Pair) bool { return p.Health == OK })
	slices.SortStableFunc(unwell, func(a, b Pair) int { return cmp.Compare(b.Health, a.Health) })
	fmt.Fprintf(out, "%v: %d of %s linked and caught up%s\n", f.Health, len(linked), amount.Count(len(f.Pairs), "pair"),
		either(len(unwell) == 0, "", fmt.Sprintf("; %d with problems", len(unwell))))
	for _, p := range unwell {
		fmt.Fprintln(out, p.Headline())
	}
	for _, p := range f.Pairs {
		for i, n := range p.Notes {
			if !slices.ContainsFunc(p.Notes[:i], func(said Note) bool { return said.Text == n.Text }) { // by the other side
				fmt.Fprintf(out, "NOTE %s: %s\n", p.Name, n.Text)
			}
		}
	}
}
