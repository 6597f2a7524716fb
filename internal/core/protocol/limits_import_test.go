package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug RG1. A folder's own UIDs begin far above its import's, by a fact that belongs to its name.
func TestAJumpClearsTheImportOfAFolderThatWasRenamed(t *testing.T) {
	for _, declares := range []bool{false, true} {
		p := newLimited(t, true, 1)
		rename := func(from, to string) {
			s := p.servers[0]
			s.alone(func() { must.Succeed(t, s.account.Rules.Rename(from, to)) })
		}
		show := func(side int) (v mailbox.View) {
			s := p.servers[side]
			p.machines[side].disk.Clear = false
			s.alone(func() {
				_, _, err := s.account.Rules.AddAll("Old", make([]merge.Mail, 5), mailbox.Quota{})
				must.Succeed(t, err)
			})
			s.alone(func() { v = must.Get(s.account.Rules.OpenName("Old"))(t).View })
			p.pass(0)
			return v
		}
		s := p.servers[0]
		s.step(func() {
			s.account.Rules.Stance = merge.Joined
			must.Get(s.account.Rules.Import(&merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 1}, From: 1, Through: 1}))(t)
		})
		p.link()
		seen := show(1)
		rename("Old", "New")
		s.alone(func() { must.Get(s.account.Rules.OpenName("New"))(t) })
		p.replace(1, p.machines[1].witness)
		if declares {
			p.declare(0)
			s.step(func() {})
		} else {
			p.link()
		}
		rename("New", "Old")
		if now := show(0); now.Validity != seen.Validity || now.Next < seen.Next+mailbox.BlockUIDs*2 {
			t.Errorf("with a declaration %v: clients saw %+v, and then %+v", declares, seen.HighWater, now.HighWater)
		}
	}
}
