package protocol

import "testing"

// Bug LR2.
func TestOnlyADropMakesALostDisksStreamGood(t *testing.T) {
	lodged := Missed{Changes: true, Lodged: true}
	m := lodged
	want := func(good bool, when string) {
		t.Helper()
		if m.MadeGood() != good {
			t.Errorf("%s, made good is %v", when, !good)
		}
	}
	m.See(nil, []string{"a-0"})
	want(false, "with only the lost disk's own drops listed")
	m.See([]string{"a-1", "a-2"}, []string{"a-0"})
	m.See([]string{"a-1", "a-2"}, []string{"a-0"})
	m.See(nil, []string{"a-0", "a-1"})
	want(false, "with one stream gone and not dropped")
	wiped := m
	m.See(nil, []string{"a-2"})
	want(true, "with both dropped")

	for when, earlier := range map[string]Missed{"wiped": wiped, "never seen": lodged} {
		m = earlier.Plus(lodged)
		m.See([]string{"a-3"}, nil)
		m.See(nil, []string{"a-3"})
		want(false, "after a second loss, with the first's stream "+when)
	}
}
