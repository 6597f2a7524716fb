package admin

import "testing"

func TestSidesThatHearEachOtherAreNeverBothLeftOut(t *testing.T) {
	var all []readiness
	for h := range hungDisk + 1 {
		for bits := range 16 {
			all = append(all, readiness{Hindrance: h, Linked: bits&1 != 0, Current: bits&2 != 0, Full: bits&4 != 0, Ahead: bits&8 != 0})
		}
	}
	out := func(r, peer readiness) bool { return r.stepsOut(word{said: &peer}) || r.yieldsTo(&peer) != "" }
	for _, x := range all {
		if out(x, readiness{Problem: "replaced", Linked: true, Current: true}) {
			t.Errorf("%#v leaves its clients to a peer that can take none", x)
		}
		for _, y := range all {
			if y.Full && x.yieldsTo(&y) != "" {
				t.Errorf("%#v stands by for a side that defers deliveries", x)
			}
			if out(x, y) && out(y, x) || x.Hindrance > y.Hindrance && !out(x, y) {
				t.Errorf("%#v is left out: %v; %#v is: %v", x, out(x, y), y, out(y, x))
			}
		}
	}
}

func TestASideThatLacksMailStaysBesideAPeerThatIsDead(t *testing.T) {
	r := readiness{Hindrance: lacksMail, Younger: true}
	if !r.stepsOut(word{}) || r.stepsOut(word{dead: true}) {
		t.Error("it should step out beside a silent peer, and only then")
	}
}

func TestASideYieldsOnlyToOneThatServesAndStays(t *testing.T) {
	var all []readiness
	for h := range hungDisk + 1 {
		for bits := range 32 {
			r := readiness{Hindrance: h, Linked: bits&1 != 0, Current: bits&2 != 0, Full: bits&4 != 0, Ahead: bits&8 != 0}
			if bits&16 != 0 {
				r.Problem = "stopping"
			}
			all = append(all, r)
		}
	}
	for _, a := range all {
		for _, b := range all {
			if a.yieldsTo(&b) != "" && (b.Problem != "" || b.Full || b.yieldsTo(&a) != "") {
				t.Errorf("%#v yields to %#v", a, b)
			}
			if a.stepsOut(word{said: &b}) && b.Problem != "" {
				t.Errorf("%#v steps out for %#v", a, b)
			}
		}
	}
}
