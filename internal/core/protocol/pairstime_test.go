package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug SD3. The sides' seconds end half a second apart, and they meet twice in each.
func TestMeetingsDoNotMakeThePairsTimeRunFast(t *testing.T) {
	const lead, seconds = 100, 50
	for _, late := range []ledger.Age{0, 3} { // by how many seconds a hello is answered
		a, b := pairThatHasMet(t)
		sides := []*Disk{&a.disk, &b.disk}
		b.disk.Age = lead
		for i := range 2 * seconds {
			first, second := sides[i%2], sides[1-i%2]
			first.Age++
			early := first.Hello(0)
			first.Age, second.Age = first.Age+late, second.Age+late
			answer := second.Hello(0)
			heard, age := early, first.Age
			early.Answered(age)
			*first, *second = must.Get(Meet(early, answer))(t), must.Get(Meet(answer, heard))(t)
			first.Age = age
		}
		want := lead + seconds + 2*seconds*late
		for _, d := range sides {
			if got := d.Hello(0).PairsTime; got > want || got < want-2 {
				t.Errorf("with answers after %d s, the pair's time on %v is %d, want %d or just under", late, d.Side, got, want)
			}
		}
	}
}
