package move

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

func TestBalance(t *testing.T) {
	pairs := []directory.Pair{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "x", Draining: true}}
	for _, c := range []struct {
		counts      []int
		drain, want string
	}{
		{[]int{3, 2, 2, 0}, "", ""},
		{[]int{4, 4, 0, 0}, "", "a>c b>c"},
		{[]int{6, 1, 0, 2}, "", "x>c x>b a>c a>b a>c"},
		{[]int{60, 8, 0, 0}, "", "a>c a>c a>c b>c b>c"}, // Bug FL10: each has only three that may move.
		{[]int{6, 1, 0, 2}, "x", "x>c x>b"},
	} {
		steps, err := balance(pairs, c.counts, c.drain, func(string) ([]string, error) { return make([]string, 3), nil })
		var got []string
		for _, s := range steps {
			got = append(got, s.From+">"+s.To)
		}
		if strings.Join(got, " ") != c.want || err != nil {
			t.Errorf("%v, draining %q: got %v and %v, want %s", c.counts, c.drain, got, err, c.want)
		}
	}
}
