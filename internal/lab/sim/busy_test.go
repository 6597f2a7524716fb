package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// busy is one folder that takes mail on both sides, before, during and after a cut.
type busy struct {
	rate             float64 // deliveries a second on each side
	read             [2]bool // whether clients watch the folder there
	cut, heal, until time.Duration
}

// busyFigures is what clients suffered.
type busyFigures struct {
	messages      int
	invalidations int // a message that a side had shown came back under another number
	worst         int // of those, for one message on one side
	reused        int // numbers that named two messages
	// While apart: how often mail had come since a roaming client's last visit, and how often it didn't fetch that.
	fresh, missed int
	wrongCaches   int // roaming clients that are still wrong in the end
	caches        int
}

func (f busyFigures) String() string {
	return fmt.Sprintf("messages=%d invalidations=%d worst=%d reused=%d missed_apart=%d/%d wrong_caches=%d/%d",
		f.messages, f.invalidations, f.worst, f.reused, f.missed, f.fresh, f.wrongCaches, f.caches)
}

// numbering is a pair that can be measured.
type numbering interface {
	deliver(side int)
	look(side int, seen func([]mailbox.Entry, mailbox.UID))
	advance()
}

// follower is a client that fetches only above the highest UIDNEXT that it has seen.
type follower struct {
	visited time.Duration
	next    mailbox.UID
	has     map[mailbox.UID]mailbox.ID
}

// sync returns how many entries it has wrong, or lacks, afterwards.
func (c *follower) sync(entries []mailbox.Entry, next mailbox.UID) (wrong int) {
	has := map[mailbox.UID]mailbox.ID{}
	for _, e := range entries {
		if id, cached := c.has[e.UID]; cached {
			has[e.UID] = id
		} else if e.UID >= c.next {
			has[e.UID] = e.Message
		}
		if has[e.UID] != e.Message {
			wrong++
		}
	}
	c.next, c.has = max(c.next, next), has
	return wrong
}

func (b busy) measure(w *world, pair numbering) (f busyFigures) {
	type shown struct {
		side int
		id   mailbox.ID
	}
	last, changes := map[shown]mailbox.UID{}, map[shown]int{}
	meant, reused := map[mailbox.UID]mailbox.ID{}, map[mailbox.UID]bool{}
	firstShown := map[mailbox.ID]time.Duration{}
	followers := make([]follower, 20)
	look := func(side int, then func([]mailbox.Entry, mailbox.UID)) {
		pair.look(side, func(entries []mailbox.Entry, next mailbox.UID) {
			for _, e := range entries {
				key := shown{side, e.Message}
				if last[key] != 0 && last[key] != e.UID {
					changes[key]++
					f.invalidations, f.worst = f.invalidations+1, max(f.worst, changes[key])
				}
				if id, ok := meant[e.UID]; ok && id != e.Message {
					reused[e.UID] = true
				}
				firstShown[e.Message] = cmp.Or(firstShown[e.Message], w.now)
				last[key], meant[e.UID] = e.UID, e.Message
			}
			then(entries, next)
		})
	}
	for before := w.now; w.now < b.until+2*leaseLength && w.failure == nil; pair.advance() {
		elapsed := (w.now - before).Seconds()
		before = w.now
		apart := w.now >= b.cut && w.now < b.heal
		w.blocked = [2]bool{apart, apart}
		for side := 0; side < 2 && w.now < b.until; side++ {
			if w.chance(b.rate * elapsed) {
				pair.deliver(side)
				f.messages++
			}
			if c := &followers[w.rand.IntN(len(followers))]; b.read[side] && w.chance(10*elapsed) {
				look(side, func(entries []mailbox.Entry, next mailbox.UID) {
					c.sync(entries, next)
					for _, e := range entries {
						if apart && firstShown[e.Message] > c.visited {
							if f.fresh++; c.has[e.UID] != e.Message {
								f.missed++
							}
						}
					}
					c.visited = w.now
				})
			}
		}
	}
	for i := range followers {
		look(i%2, func(entries []mailbox.Entry, next mailbox.UID) {
			if len(entries) != f.messages {
				w.fail(judge.Lost, "%d messages of %d", len(entries), f.messages)
			}
			f.caches++
			f.wrongCaches += min(1, followers[i].sync(entries, next))
		})
		for f.caches <= i && w.failure == nil {
			pair.advance()
		}
	}
	f.reused = len(reused)
	return f
}

// twinbox is the real rules.
type twinbox struct{ *world }

func (w twinbox) deliver(side int) {
	acc := w.accounts[0]
	w.spawn(func(t *task) { _ = t.deliver(w.servers[side], acc, w.newLetter(acc, 1000, "")) }) // the count at the end checks it
}

func (w twinbox) look(side int, seen func([]mailbox.Entry, mailbox.UID)) {
	w.spawn(func(t *task) {
		if se, err := t.selectFolder(w.servers[side], w.accounts[0], mailbox.Inbox, nil); err != nil {
			w.fail(Stuck, "%v", err)
		} else {
			seen(se.Entries, se.Next)
		}
	})
}

// dsync is our reading of Dovecot's rule, and none of its code. Each side numbers mail on arrival
// from one shared counter. A sync keeps a number unless it lies below the other side's UIDNEXT,
// and works from what the sides had when it began.
type dsync struct {
	*world
	sides, exported [2]dsyncSide
	due             time.Duration
}

type dsyncSide struct {
	next mailbox.UID
	uids map[int]mailbox.UID // by message
}

const dsyncRound = 50 * time.Millisecond

func (d *dsync) deliver(side int) {
	d.mail++
	s := &d.sides[side]
	s.uids[d.mail], s.next = s.next, s.next+1
}

func (d *dsync) look(side int, seen func([]mailbox.Entry, mailbox.UID)) {
	var entries []mailbox.Entry
	for m, uid := range d.sides[side].uids {
		entries = append(entries, mailbox.Entry{UID: uid, Message: mailbox.ID{byte(m), byte(m >> 8)}})
	}
	seen(entries, d.sides[side].next)
}

func (d *dsync) advance() {
	if d.now += d.tick * 2 / 3; d.now < d.due || d.blocked[0] {
		return
	}
	a, b := d.exported[0], d.exported[1]
	next := max(a.next, b.next)
	wanted := map[mailbox.UID]int{}
	for m := 1; m <= d.mail; m++ {
		uid := max(a.uids[m], b.uids[m])
		if a.uids[m] == b.uids[m] {
			continue
		}
		if a.uids[m] != uid && uid < a.next || b.uids[m] != uid && uid < b.next {
			uid, next = next, next+1
		}
		wanted[uid] = m
	}
	for i := range d.sides {
		s := &d.sides[i]
		for _, uid := range slices.Sorted(maps.Keys(wanted)) {
			if m := wanted[uid]; s.uids[m] != uid {
				s.uids[m] = max(uid, s.next) // mail that came during the sync may have taken the number
				s.next = s.uids[m] + 1
			}
		}
		d.exported[i] = dsyncSide{s.next, maps.Clone(s.uids)}
	}
	d.due = d.now + dsyncRound
}

func (b busy) run(t *testing.T, seed uint64, rival bool) (f busyFigures) {
	w := newWorld(seed, nil, mailbox.A)
	defer w.close()
	w.pace, w.retryWindow = pace{tick: 10 * time.Millisecond, sync: 5 * time.Millisecond, delay: 5 * time.Millisecond}, day
	w.waive(judge.Numbers) // they are counted here instead
	var pair numbering = twinbox{w}
	if rival {
		pair = &dsync{world: w, sides: [2]dsyncSide{{1, map[int]mailbox.UID{}}, {1, map[int]mailbox.UID{}}}}
	}
	if err := w.guard(func() { f = b.measure(w, pair) }); err != nil {
		t.Error(err)
	}
	return f
}

func TestBusyFolder(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		busy
		worst int
	}{
		"linked":         {busy{50, [2]bool{true, true}, 0, 0, 2 * s}, 0},
		"read on a only": {busy{50, [2]bool{true, false}, s, 3 * s, 4 * s}, 0},
		"read on b only": {busy{50, [2]bool{false, true}, s, 3 * s, 4 * s}, 0},
		"read on both":   {busy{50, [2]bool{true, true}, s, 3 * s, 4 * s}, 1},
	} {
		if f := c.run(t, 1, false); f.worst != c.worst || f.reused+f.wrongCaches > 0 {
			t.Errorf("%s: %v", name, f)
		}
	}
}

// TestBusyFigures is the comparison in journal/simulator.md.
func TestBusyFigures(t *testing.T) {
	if !*mutate {
		t.Skip("see `make mutations`")
	}
	const s = time.Second
	both := [2]bool{true, true}
	for _, c := range []struct {
		name string
		busy
	}{
		{"50/s, linked", busy{50, both, 0, 0, 18 * s}},
		{"50/s, cut, read on one side", busy{50, [2]bool{true, false}, 3 * s, 13 * s, 18 * s}},
		{"50/s, cut, read on both", busy{50, both, 3 * s, 13 * s, 18 * s}},
		{"1/s, cut, read on both", busy{1, both, 3 * s, 63 * s, 68 * s}},
		{"0.1/s, cut, read on both", busy{0.1, both, 3 * s, 303 * s, 308 * s}},
	} {
		t.Logf("twinbox, %s: %v", c.name, c.run(t, 1, false))
		t.Logf("dsync, %s: %v", c.name, c.run(t, 1, true))
	}
}
