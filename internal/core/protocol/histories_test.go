package protocol

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The rules for spares must tell a side that was rolled back from one that has a clone in a drill. A repair of either
// half can break the other, so both are held to random histories.

var histories = flag.Uint64("histories", 10000, "how many random histories the rules for spares are held to")

// chronicle is one history. It is void once two sides that were to link could not, or have made a new pair.
type chronicle struct {
	*fork
	*rand.Rand
	steps  []string
	void   bool
	copies [2][]machine
}

// couple is production, or two spares.
type couple [2]*machine

func eachHistory(t *testing.T, play func(c *chronicle, production *couple) error) {
	var valid, failed uint64
	for seed := range *histories {
		c := &chronicle{fork: newFork(t, false), Rand: rand.New(rand.NewPCG(seed, 0))}
		production := &couple{c.a, c.b1}
		c.copyBoth(production)
		err := play(c, production)
		if c.void {
			continue
		}
		valid++
		if err != nil {
			failed++
		}
		if err != nil && failed <= 5 {
			t.Errorf("history %d: %s: %v", seed, strings.Join(c.steps, "; "), err)
		}
	}
	if failed > 0 || valid < *histories/4 {
		t.Errorf("%d of %d valid histories failed", failed, valid)
	}
}

func (c *chronicle) note(format string, args ...any) {
	c.steps = append(c.steps, fmt.Sprintf(format, args...))
}

func (c *chronicle) maybe(what string) bool {
	happens := c.IntN(2) == 0
	if happens {
		c.note("%s", what)
	}
	return happens
}

func (c *chronicle) copyBoth(p *couple) {
	for side, m := range p {
		c.copies[side] = append(c.copies[side], machine{m.disk.Clone(), m.witness})
	}
}

// idle has each side hear of a sync of the other's that changed nothing.
func (p *couple) idle() {
	for side, m := range p {
		m.sync()
		p[1-side].disk.PeerSynced = m.disk.Position().Seq
	}
}

func (p *couple) change(side mailbox.Side) {
	p[side].sync()
	p[side.Peer()].disk.PeerSeq = p[side].disk.Position().Seq
}

// mishap restarts a side, perhaps on another disk. Unless it keeps its machine, it may get another witness too.
func (c *chronicle) mishap(p *couple, side mailbox.Side, keepsMachine bool) {
	m, n := p[side], c.IntN(len(c.copies[side]))
	copied := c.copies[side][n]
	restored := copied.disk.Clone()
	restored.FindOld()
	disk, witness := c.IntN(4), c.IntN(3)
	if keepsMachine {
		witness = 0
	}
	c.note("%v starts with %s disk and %s witness (copy %d)", side, [...]string{"its", "an empty", "a copied", "a restored"}[disk], [...]string{"its", "no", "a copied"}[witness], n)
	if !c.void {
		p[side] = c.boot(machine{[...]Disk{m.disk, {Side: side}, copied.disk, restored}[disk], [...]*Witness{m.witness, nil, copied.witness}[witness]})
	}
}

// breakOff is a meeting that only one side stores. The other may then restart.
func (c *chronicle) breakOff(p *couple) {
	side, ends := mailbox.Side(c.IntN(2)), *p
	c.note("%v does not store a meeting", side)
	ends[side] = &machine{p[side].disk.Clone(), p[side].witness}
	_ = meeting(ends[mailbox.A], ends[mailbox.B]) // the next one is judged
	if c.maybe("it restarts") {
		p[side] = c.boot(*p[side])
	}
}

func (c *chronicle) meet(p *couple, finish bool) {
	if c.IntN(4) == 0 {
		c.breakOff(p)
	}
	c.note("they meet, and finish: %v", finish)
	c.void = c.void || meeting(p[mailbox.A], p[mailbox.B]) != nil || p[mailbox.A].disk.Pair != c.backup.Pair
	if finish {
		p[mailbox.A].disk.FinishRebuild()
		p[mailbox.B].disk.FinishRebuild()
	}
}

// live gives a couple up to so many mishaps of one side or both, each with the link that follows.
func (c *chronicle) live(p *couple, most int, bKeepsMachine, finish bool) {
	for range c.IntN(most + 1) {
		struck := c.IntN(3)
		if struck != 0 {
			c.mishap(p, mailbox.A, false)
		}
		if struck != 1 {
			c.mishap(p, mailbox.B, bKeepsMachine)
		}
		c.meet(p, finish || c.IntN(2) == 0)
		c.work(p)
	}
}

func (c *chronicle) work(p *couple) {
	for _, side := range []mailbox.Side{mailbox.A, mailbox.B} {
		if c.maybe(fmt.Sprint(side, " changes mail")) {
			p.change(side)
		}
	}
	if c.maybe("they idle") {
		p.idle()
	}
}

// rollBack returns side a, which has served alone, and an earlier snapshot of side b.
func (c *chronicle) rollBack(p *couple, bKeepsMachine bool) (a, b *machine) {
	c.live(p, 2, false, false)
	c.work(p)
	c.note("THE SNAPSHOT")
	c.copyBoth(p)
	c.live(p, 3, bKeepsMachine, false)
	p.change(mailbox.B)
	a = p[mailbox.A]
	if !a.disk.Refilled() && c.maybe("a is resumed") {
		resumed(a)
	}
	if c.maybe("a restarts") {
		a = c.boot(*a)
	}
	*p = couple{used(a), c.boot(c.copies[mailbox.B][1])}
	if c.IntN(3) == 0 {
		c.breakOff(p)
	}
	return used(p[mailbox.A]), p[mailbox.B]
}

// Bugs E22 and E23.
func TestASnapshotGivesWayWhateverItsPairHasBeenThrough(t *testing.T) {
	eachHistory(t, func(c *chronicle, p *couple) error {
		a, b := c.rollBack(p, true)
		if b.disk.Refilled() && c.maybe("the snapshot serves") {
			used(b)
		}
		err := meeting(a, b)
		rebuilt := err == nil && !b.disk.Refilled()
		standsBy := errors.Is(err, ErrRefused) && b.disk.MustStandBy(&a.disk, false)
		c.void = c.void || b.disk.knowsAsReplaced(&a.disk) // nobody obeys such a machine
		if rebuilt || standsBy || errors.Is(err, ErrReplaced) {
			return nil
		}
		return fmt.Errorf("it goes on serving, after a meeting that ends with %v", err)
	})
}

// Bug E23. A snapshot of a machine that the pair has left behind may be no different from production beside two spares.
func TestTheOperatorCanOverruleAnySnapshot(t *testing.T) {
	eachHistory(t, func(c *chronicle, p *couple) error {
		a, b := c.rollBack(p, false)
		switch {
		case !b.disk.outdated(&a.disk), !errors.Is(meeting(a, b), ErrSpare):
		case a.disk.MustStandBy(&b.disk, false):
			return errors.New("it stops side a")
		case a.disk.Receive(&b.disk, false) != StandBy:
			return errors.New("side a has nobody to admit")
		}
		return nil
	})
}

// Bugs J39 and V11.
func TestAUsedSpareIsRefusedWhateverItsDrillHasBeenThrough(t *testing.T) {
	eachHistory(t, func(c *chronicle, p *couple) error {
		c.live(p, 2, false, true)
		c.work(p)
		c.note("THE DRILL")
		c.copyBoth(p)
		spares := &couple{&c.copies[mailbox.A][1], &c.copies[mailbox.B][1]}
		c.mishap(spares, mailbox.A, false)
		if c.maybe("it has two spares") {
			c.mishap(spares, mailbox.B, false)
			c.meet(spares, c.IntN(2) == 0)
			c.live(spares, 2, false, false)
		}
		spare := spares[mailbox.A]
		if !spare.disk.MayServe() || !spare.disk.Refilled() && c.maybe("it is resumed") {
			resumed(spare)
		}

		c.note("PRODUCTION")
		p.idle()
		c.live(p, 2, false, true)
		c.work(p)
		p.idle()
		b := p[mailbox.B]
		if c.maybe("b restarts") {
			b = c.boot(*b)
		}
		err := meeting(used(spare), b)
		if !errors.Is(err, ErrSpare) && !errors.Is(err, ErrPeerReplaced) {
			return fmt.Errorf("the meeting ends with %v", err)
		}
		if errors.Is(err, ErrSpare) && b.disk.MustStandBy(&spare.disk, false) {
			return errors.New("the real b gives way")
		}
		return nil
	})
}
