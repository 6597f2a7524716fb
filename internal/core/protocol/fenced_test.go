package protocol

import "testing"

// Side b has declared a gone, and is lost with its witness, so the pair goes on from a. In each case the register has only
// b's fence, however far b has gone. So a fence must not make the jump small: see HL3.
func TestASideThatWasDeclaredGoneGoesOnAboveAllThatItsPeerHasShown(t *testing.T) {
	withoutA := func(do func(*limited)) func(*limited) {
		return func(p *limited) {
			machine, server := p.machines[0], p.servers[0]
			p.declare(1)
			p.replace(0, nil)
			do(p)
			p.machines[0], p.servers[0] = machine, server
		}
	}
	for name, declare := range map[string]func(*limited){
		"a declaration": func(p *limited) { p.declare(1) },
		"a fence whose reply is lost": func(p *limited) {
			petition, _ := p.machines[1].disk.Fencing()
			p.ask(petition)
			p.silent = true
			p.declare(1)
		},
		"a successor that renews nothing": withoutA(func(p *limited) {
			p.meet()
			p.silent = true
			p.link()
		}),
		"a second declaration, of that successor": withoutA(func(p *limited) {
			p.meet()
			p.silent = true
			p.link()
			p.silent = false
			p.declare(1)
		}),
	} {
		for _, declaresToo := range []bool{false, true} {
			p := newLimited(t, true, 1)
			p.take(0, 3)
			p.link()
			declare(p)
			seen := p.lose(1, true)
			p.silent = false
			p.restart(0)
			if declaresToo && p.declare(0) {
				p.take(0, 1)
				if now := p.lookAlone(0); now.Validity == seen.Validity && now.Next <= seen.Next {
					t.Errorf("%s: after a's own declaration UIDNEXT is %d, and was %d", name, now.Next, seen.Next)
				}
			}
			p.link()
			if now := p.inbox(1); now.Validity == seen.Validity && now.Next < seen.Next {
				t.Errorf("%s, and one of a's %v: UIDNEXT is %d, and was %d", name, declaresToo, now.Next, seen.Next)
			}
		}
	}
}
