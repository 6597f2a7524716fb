package admin

import "testing"

func TestASideYieldsOnlyToOneThatServesAndStays(t *testing.T) {
	var all []readiness
	for bits := range 32 {
		r := readiness{Linked: bits&1 != 0, Current: bits&2 != 0, Full: bits&4 != 0, Ahead: bits&8 != 0}
		if bits&16 != 0 {
			r.Problem = "stopping"
		}
		all = append(all, r)
	}
	for _, a := range all {
		for _, b := range all {
			if a.yieldsTo(b) != "" && (b.Problem != "" || b.Full || b.yieldsTo(a) != "") {
				t.Errorf("%#v yields to %#v", a, b)
			}
		}
	}
}
