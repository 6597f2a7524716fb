package protocol

import (
	"errors"
	"flag"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// With -shrink=1 the tests of many messages run at their real size, which takes minutes and gigabytes. journal/small-jumps.md has that run.
var shrink = flag.Int("shrink", 16, "by how much the tests of limits divide their allowances and their mail")

// pagedKV is for millions of keys, which memkv would take hours to insert. It keeps no lists of bodies.
type pagedKV struct {
	memkv.KV
	pages [][]string
	items map[string][]byte
}

func (kv *pagedKV) find(key string) (page, i int) {
	page = max(0, sort.Search(len(kv.pages), func(p int) bool { return p > 0 && kv.pages[p][0] > key })-1)
	return page, sort.SearchStrings(kv.pages[page], key)
}

func (kv *pagedKV) Get(key []byte) []byte { return kv.items[string(key)] }

func (kv *pagedKV) GetAll(keys [][]byte) (values [][]byte) {
	for _, key := range keys {
		values = append(values, slices.Clone(kv.Get(key)))
	}
	return values
}

func (kv *pagedKV) Set(k, value []byte) {
	const pageKeys = 512
	key := string(k)
	_, had := kv.items[key]
	kv.items[key] = append([]byte{}, value...)
	if had {
		return
	}
	p, i := kv.find(key)
	kv.pages[p] = slices.Insert(kv.pages[p], i, key)
	if page := kv.pages[p]; len(page) > pageKeys {
		kv.pages = slices.Replace(kv.pages, p, p+1, page[:pageKeys/2], slices.Clone(page[pageKeys/2:]))
	}
}

func (kv *pagedKV) Delete(key []byte) {
	if kv.Get(key) == nil {
		return
	}
	delete(kv.items, string(key))
	p, i := kv.find(string(key))
	kv.pages[p] = slices.Delete(kv.pages[p], i, i+1)
	if p > 0 && len(kv.pages[p]) == 0 {
		kv.pages = slices.Delete(kv.pages, p, p+1)
	}
}

func (kv *pagedKV) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for next, end := string(from), string(to); ; {
		p, i := kv.find(next)
		if i == len(kv.pages[p]) {
			p, i = p+1, 0
		}
		if p == len(kv.pages) || kv.pages[p][i] >= end {
			return
		}
		key := kv.pages[p][i]
		if !visit([]byte(key), kv.items[key]) {
			return
		}
		next = key + "\x00"
	}
}

func (kv *pagedKV) DeleteRange(from, to []byte) {
	kv.Scan(from, to, func(key, _ []byte) bool {
		kv.Delete(key)
		return true
	})
}

func (*pagedKV) Link(mailbox.ContentID, mailbox.ID)   {}
func (*pagedKV) Unlink(mailbox.ContentID, mailbox.ID) {}
func (*pagedKV) LinkAll([]ledger.Reference)           {}
func (*pagedKV) Remind(ledger.Age, []byte)            {}

// limited is a pair whose disks meet by the real rules, with one account, and a registrar if its offer names one.
type limited struct {
	t        *testing.T
	machines [2]*machine
	servers  [2]*server
	kvs      [2]*pagedKV
	offer    Offer
	register Register
	silent   bool
	now      uint32
	starts   uint64
}

// newLimited divides the least allowance by so much.
func newLimited(t *testing.T, registrar bool, shrink int) *limited {
	p := &limited{t: t, now: 1_800_000_000}
	if registrar {
		p.offer.Registrars = []string{"third"}
	}
	if shrink > 1 {
		p.offer.Least = merge.LeastAllowance(registrar) / uint64(shrink)
	}
	p.replace(0, nil)
	p.replace(1, nil)
	p.link()
	return p
}

// replace gives a side an empty disk.
func (p *limited) replace(side int, witness *Witness) {
	p.machines[side], p.servers[side] = &machine{disk: Disk{Side: mailbox.Side(side)}, witness: witness}, newServer(side)
	s := p.servers[side]
	p.kvs[side] = &pagedKV{pages: [][]string{nil}, items: map[string][]byte{}}
	s.account = Open("u", p.kvs[side], 0, s.Side)
	p.restart(side)
}

func (p *limited) restart(side int) { p.restartAfter(side, 0) }

func (p *limited) restartAfter(side int, unused uint32) {
	p.starts++
	witness := p.machines[side].witness
	p.machines[side] = p.machines[side].boot(p.t, p.starts)
	p.machines[side].disk.Limits.NoteAbsence(witness, unused, p.now)
	p.machines[side].disk.SkipUnheard(p.now)
	p.pass(0)
}

// pass lets some seconds go by, and has the servers see their disks as they are.
func (p *limited) pass(seconds uint32) {
	p.now += seconds
	for side, m := range p.machines {
		if m != nil {
			m.sync()
			m.disk.Offer, p.servers[side].self = p.offer, m.disk.Self()
			p.servers[side].self.Now = time.Unix(int64(p.now), 0)
		}
	}
}

func (p *limited) ask(petition Petition) (reply Reply) {
	if !p.silent {
		reply, _ = p.register.Serve(petition)
	}
	return reply
}

func (p *limited) consult(side int) {
	d, s := &p.machines[side].disk, p.servers[side]
	if petition, ok := d.Fencing(); ok {
		reply := p.ask(petition)
		for _, r := range reply.Raises {
			s.step(func() { s.account.Hold(r) })
		}
		d.Consulted(reply, p.now)
	}
}

func (p *limited) declare(side int) bool {
	p.consult(side)
	defer p.pass(0)
	return p.machines[side].disk.DeclarePeerGone(p.now)
}

func (p *limited) meet() {
	a, b := &p.machines[0].disk, &p.machines[1].disk
	_, err := Meet(a.Hello(p.now), b.Hello(p.now))
	if errors.Is(err, ErrMustConsult) {
		p.consult(0)
	} else if errors.Is(err, ErrPeerConsults) {
		p.consult(1)
	}
	var ours, theirs Hello
	must.Succeed(p.t, codec.Decode(codec.Append(nil, new(a.Hello(p.now))), &ours))
	must.Succeed(p.t, codec.Decode(codec.Append(nil, new(b.Hello(p.now))), &theirs))
	*a, *b = must.Get(Meet(a.Hello(p.now), theirs))(p.t), must.Get(Meet(b.Hello(p.now), ours))(p.t)
	p.pass(0)
}

// link has the sides meet, catch up, and part again.
func (p *limited) link() {
	p.meet()
	exchange(p.servers, math.MaxInt, func(int, []byte) {})
	for side, m := range p.machines {
		s := p.servers[side]
		s.Broken(s.id, s.now)
		m.disk.FinishRebuild()
		m.disk.SetClear()
		m.disk.RelyOnLimits()
		if petition, ok := m.disk.Renewal(); ok {
			m.disk.Renewed(petition, p.ask(petition))
		}
	}
	p.pass(0)
}

func (p *limited) take(side, messages int) {
	s := p.servers[side]
	s.step(func() {
		_, _, err := s.account.Rules.AddAll(mailbox.Inbox, make([]merge.Mail, messages), mailbox.Quota{})
		must.Succeed(p.t, err)
	})
}

func (p *limited) inbox(side int) mailbox.View {
	return p.servers[side].account.Ledger.Folder(mailbox.InboxID).View
}

// lookAlone returns INBOX as a client sees it on a side that is apart.
func (p *limited) lookAlone(side int) mailbox.View {
	s, d := p.servers[side], &p.machines[side].disk
	s.alone(func() {})
	d.Clear = false
	for c, shown := (&Call{Command: new(Command)}), false; !shown; s.now += timing.Interval() {
		s.step(func() { shown = s.account.Admit(c, func() { must.Get(s.account.Rules.OpenName(mailbox.Inbox))(p.t) }) })
		if petition, ok := d.Raising(s.account.toRegister); ok && len(petition.Raises) > 0 {
			s.step(func() { s.account.Answer(petition, p.ask(petition)) })
		}
	}
	p.pass(0)
	return p.inbox(side)
}

// lose has side b show some more mail alone, and lose its disk. It returns what clients saw last.
func (p *limited) lose(messages int, witnessToo bool) mailbox.View {
	p.take(1, messages)
	seen, witness := p.lookAlone(1), p.machines[1].witness
	if witnessToo {
		witness = nil
	}
	p.replace(1, witness)
	return seen
}

func TestAQuietFoldersGap(t *testing.T) {
	const wide = 0
	declared := func(p *limited) {
		p.lose(1, true)
		p.declare(0)
		p.lookAlone(0)
	}
	for name, c := range map[string]struct {
		loss                func(*limited)
		registrar, lonePair mailbox.UID
	}{
		"a new disk":                             {func(p *limited) { p.lose(1, false) }, 65_536, 524_288},
		"a machine that is declared gone":        {declared, 65_536, 524_288},
		"a machine that just turns up":           {func(p *limited) { p.lose(1, true) }, 65_536, wide},
		"a declarer that is lost":                {func(p *limited) { p.declare(1); p.lose(1, false) }, wide, 524_288},
		"a silent registrar":                     {func(p *limited) { p.lose(1, false); p.silent = true }, wide, 524_288},
		"one that is silent at first":            {func(p *limited) { p.silent = true; declared(p); p.silent = false }, wide, 524_288},
		"one that missed a lost declarer":        {func(p *limited) { p.silent = true; p.declare(1); p.lose(1, false); p.silent = false }, wide, 524_288},
		"a loss before an upgrade has caught up": {func(p *limited) { p.machines[0].disk.Limits = Limits{}; p.meet(); p.lose(1, false) }, wide, wide},
		"an emptied one":                         {func(p *limited) { p.lose(1, false); p.register = Register{} }, wide, 524_288},
		"one from before the last term":          {func(p *limited) { p.lose(1, false); p.register.Term-- }, wide, 524_288},
		"a new disk with 1.2.0":                  {func(p *limited) { p.lose(1, false); p.machines[1].disk.Protocol15 = false }, wide, wide},
		"a restart":                              {func(p *limited) { p.pass(60); p.restart(0); p.lose(1, false) }, 65_536, 524_288},
	} {
		for registrar, want := range map[bool]mailbox.UID{true: c.registrar, false: c.lonePair} {
			p := newLimited(t, registrar, 1)
			p.take(0, 3)
			p.link()
			was := p.inbox(0)
			c.loss(p)
			p.link()
			now := p.inbox(1)
			if gap := now.Next - was.Next; now.Validity != was.Validity || want == wide && gap < 1<<24 || want != wide && gap != want {
				t.Errorf("%s, with a registrar %v: a gap of %d, want %d; UIDVALIDITY %d, then %d", name, registrar, gap, want, was.Validity, now.Validity)
			}
		}
	}
}

func TestABusyFolderGoesOnThroughSixHoursApartAndALoss(t *testing.T) {
	const hour, perSecond = 3600, 50
	scale := *shrink * *shrink / 2
	for name, lost := range map[string]int{"the side that took the mail is lost": 1, "the other is": 0} {
		p := newLimited(t, lost == 0, *shrink)
		validity := p.inbox(0).Validity
		for range 12 {
			p.take(1, hour*perSecond/max(1, scale))
			p.link()
			p.pass(hour)
		}
		p.silent = true // so the folder's own allowance has to do
		var seen mailbox.View
		for range 6 {
			p.take(1, hour*perSecond/max(1, scale))
			seen = p.lookAlone(1)
			p.pass(hour)
		}
		p.silent = false
		p.replace(lost, nil)
		p.declare(1 - lost)
		p.take(1-lost, 1)
		declared := p.lookAlone(1 - lost)
		p.link()
		now := p.inbox(lost)
		t.Logf("%s: UIDNEXT %d, then %d, then %d", name, seen.Next, declared.Next, now.Next)
		if now.Validity != validity || seen.Validity != validity || declared.Next <= seen.Next || now.Next < declared.Next || now.Next > 2*seen.Next+4*mailbox.BlockUIDs {
			t.Errorf("%s: clients saw %+v, then %+v, then %+v", name, seen, declared, now)
		}
	}
}

// docs/limits.md gives these figures.
func TestHowMuchMailAQuietFolderTakesApart(t *testing.T) {
	for _, c := range []struct {
		registrar          bool
		restarts, messages int
		keeps              bool
	}{{false, 0, 130_000, true}, {false, 0, 150_000, false}, {false, 5, 65_000, true}, {false, 5, 100_000, false}, {true, 5, 200_000, true}} {
		p := newLimited(t, c.registrar, *shrink)
		validity := p.inbox(1).Validity
		for range c.restarts {
			p.pass(30 * 24 * 3600)
			p.restart(1)
			p.take(1, 1)
			p.lookAlone(1)
		}
		p.take(1, c.messages / *shrink - mailbox.BlockUIDs*min(1, *shrink-1)) // a block is no shorter in a shrunken test
		seen := p.lookAlone(1)
		p.replace(1, p.machines[1].witness)
		p.link()
		if kept := seen.Validity == validity; kept != c.keeps || kept && p.inbox(0).Next < seen.Next {
			t.Errorf("%+v: clients saw %+v, and then %+v", c, seen, p.inbox(0))
		}
	}
}

func TestAFolderThatNearsItsLimitIsReported(t *testing.T) {
	p := newLimited(t, false, *shrink)
	for _, c := range []struct {
		messages int
		warns    bool
	}{{50_000, false}, {50_000, true}} {
		p.take(1, c.messages / *shrink)
		if folder, share := p.servers[1].account.Rules.NearLimit(); (folder == mailbox.Inbox) != c.warns {
			t.Errorf("%+v: %q has used %v", c, folder, share)
		}
	}
	p.link()
	if folder, _ := p.servers[1].account.Rules.NearLimit(); folder != "" {
		t.Error("the warning outlasts the outage")
	}
}

func TestAStartSkipsOnlyWithoutThePeer(t *testing.T) {
	const allowance = 262_144
	firstUID := func(silence uint32, meets bool) mailbox.UID {
		p := newLimited(t, false, 1)
		p.pass(silence)
		p.restart(0)
		if meets {
			p.link()
		}
		p.take(0, 1)
		return p.lookAlone(0).Next - 1
	}
	if uid := firstUID(3600, true); uid > mailbox.BlockUIDs+1 {
		t.Errorf("after a plain restart mail gets UID %d", uid)
	}
	last := mailbox.UID(allowance / 4)
	for _, silence := range []uint32{0, 10, 3600, 2 * 3600, 1000 * 24 * 3600} {
		uid := firstUID(silence, false)
		if uid <= last || uid > allowance/2 {
			t.Errorf("after %d s mail gets UID %d, and after less %d", silence, uid, last)
		}
		last = uid
	}
}

func TestARaiseOvertakesABacklog(t *testing.T) {
	p := newLimited(t, true, *shrink)
	validity, leader := p.inbox(0).Validity, int(mailbox.Home("u"))
	p.take(leader, 200_000 / *shrink)
	p.meet()
	c, s, shownAfter := &Call{Command: new(Command)}, p.servers[leader], uint64(math.MaxUint64)
	exchangeWith(p.servers, math.MaxInt, func(int, []byte) {}, func(on *server, _ int) [][]byte {
		if on != s || shownAfter != math.MaxUint64 {
			return nil
		}
		c.impatient = true
		return s.step(func() {
			if s.account.Admit(c, func() { must.Get(s.account.Rules.OpenName(mailbox.Inbox))(t) }) {
				shownAfter = s.account.Ledger.Stored
			}
		})
	})
	if window := uint64(s.account.sizes().window); shownAfter > 3*window || p.inbox(0).Validity != validity {
		t.Errorf("the folder was shown once %d changes had crossed, as %+v", shownAfter, p.inbox(0))
	}
}

// The follower counts its limit from a verdict that the leader can't know it to have.
func TestADeclarationClearsAVerdictThatIsOnItsWay(t *testing.T) {
	p := newLimited(t, false, 87) // an allowance of nearly three blocks
	home := int(mailbox.Home("u"))
	away, s := 1-home, p.servers[1-home]
	p.take(away, 100)
	p.lookAlone(away) // so it leads, and has passed a block, which calls for no raise
	p.meet()
	agreed := func(side int) bool { return p.inbox(side).Agreed.Next > 1 }
	exchange(p.servers, math.MaxInt, func(int, []byte) {
		if agreed(home) {
			s.Broken(s.id, s.now)
		}
	})
	if !agreed(home) || agreed(away) {
		t.Fatal("the link has not ended between the verdict and its acknowledgement")
	}
	p.take(home, mailbox.BlockUIDs+30)
	seen := p.lookAlone(home)
	p.declare(away)
	p.take(away, 1)
	if now := p.lookAlone(away); now.Validity != seen.Validity || now.Next-2 < seen.Next {
		t.Errorf("clients saw %+v, and then %+v", seen, now)
	}
}

func TestTheSecondSideToDeclareIsRefused(t *testing.T) {
	p := newLimited(t, true, 1)
	if first, second := p.declare(0), p.declare(1); !first || second {
		t.Errorf("the declarations were taken: %v and %v", first, second)
	}
}

// Bug TB1. Its wide jump could land among the numbers that followed the pair's own.
func TestASurvivorThatTheRegistrarKnowsToBeOldTakesNewUIDValidities(t *testing.T) {
	p := newLimited(t, true, 1)
	p.take(0, 1)
	p.link()
	was := p.inbox(0)
	p.register.Term++
	p.replace(1, nil)
	p.link()
	if now := p.inbox(1); now.Validity <= was.Validity || len(p.machines[0].disk.Gaps.Open()) == 0 {
		t.Errorf("clients saw %+v, and then %+v", was, now)
	}
}

func TestARenewalThatComesLateDropsNoRaise(t *testing.T) {
	p := newLimited(t, true, *shrink)
	p.silent = true
	p.link()
	late, _ := p.machines[0].disk.Renewal()
	p.silent = false
	seen := p.lose(100_000 / *shrink, false)
	p.ask(late)
	p.link()
	if now := p.inbox(0); now.Validity != seen.Validity || now.Next < seen.Next || now.Next > 1<<24 {
		t.Errorf("clients saw %+v, and then %+v", seen, now)
	}
}

func TestAChangeOfRegistrarCountsOnceTheSidesHaveCaughtUp(t *testing.T) {
	p := newLimited(t, true, *shrink)
	p.take(1, 100_000 / *shrink)
	seen := p.lookAlone(1)
	p.offer.Registrars, p.register = []string{"fleet"}, Register{Term: uint64(p.now) + 1}
	p.pass(0)
	p.meet()
	p.replace(1, p.machines[1].witness)
	p.link()
	if now := p.inbox(0); now.Next < seen.Next || p.machines[1].disk.Limits.Registrar != "fleet" {
		t.Errorf("clients saw %+v, and then %+v", seen, now)
	}
}

func TestAResumedDiskThatMayBeOldTakesNewUIDValidities(t *testing.T) {
	p := newLimited(t, false, 1)
	p.take(0, 1)
	p.link()
	was := p.inbox(0)
	p.machines[0].witness = nil
	p.restart(0)
	p.machines[0].disk.Resume(p.now)
	p.replace(1, nil)
	resumed := p.lookAlone(0)
	p.link()
	if now := p.inbox(1); resumed.Validity <= was.Validity || now.Validity != resumed.Validity || now.Next > 1<<20 {
		t.Errorf("clients saw %+v, then %+v, then %+v", was, resumed, now)
	}
}

func TestAFolderTakesItsAllowanceToAnotherPair(t *testing.T) {
	from, to := newLimited(t, false, 1), newLimited(t, false, 1)
	from.take(0, 10)
	from.link()
	var parcel *merge.Parcel
	source, destination := from.servers[0], to.servers[0]
	source.step(func() { parcel, _ = source.account.Rules.Pack(new(merge.Parcel)) })
	destination.step(func() {
		destination.account.Rules.Vacate()
		must.Succeed(t, destination.account.Rules.Mirror(parcel))
	})
	if was, now := from.inbox(0).Turnover, to.inbox(0).Turnover; now != was || now.UIDs == 0 {
		t.Errorf("its turnover was %+v, and is %+v", was, now)
	}
}

// The peer may have taken the UIDVALIDITY from the name's fact, and would not know the raise for its own view's.
func TestAnImportedViewThatThePeerLacksIsNotRaised(t *testing.T) {
	p := newLimited(t, true, *shrink)
	s := p.servers[0]
	s.step(func() {
		s.account.Rules.Stance = merge.Joined
		must.Get(s.account.Rules.Import(&merge.Import{Name: mailbox.Inbox, Validity: 7, HighWater: mailbox.HighWater{Next: 1}, From: 1, Through: 1}))(t)
	})
	p.take(0, 100_000 / *shrink)
	if seen := p.lookAlone(0); seen.Validity == 7 {
		t.Errorf("clients saw %+v", seen)
	}
}

// The peer's view has no limit, so a small jump would not clear it.
func TestAUIDValidityFromTheLimitIsNotTakenWithoutItsView(t *testing.T) {
	p := newLimited(t, false, *shrink)
	show := func(s *server) (validity uint32) {
		s.alone(func() { validity = must.Get(s.account.Rules.OpenName("New"))(t).Validity })
		return validity
	}
	a, b := p.servers[0], p.servers[1]
	a.alone(func() {
		must.Succeed(t, a.account.Rules.Create("New", ""))
		_, _, err := a.account.Rules.AddAll("New", make([]merge.Mail, 200_000 / *shrink), mailbox.Quota{})
		must.Succeed(t, err)
	})
	again := show(a)
	changes, _ := a.account.Rules.ChangesAfter(0, math.MaxInt)
	changes = slices.DeleteFunc(changes, func(ch merge.Change) bool { return ch.Message != nil }) // or b would be at its limit too
	b.step(func() { b.account.Rules.MergeBacklog(changes, 0) })
	if got := show(b); got == again || again == a.account.Ledger.Lookup("New").Fact.FirstValidity {
		t.Errorf("the sides show %d and %d", again, got)
	}
}

func FuzzRegister(f *testing.F) {
	f.Add(codec.Append(nil, &Petition{Errand: ToRaise, Newest: 2, Runs: History{{Epoch: 1}}, Raises: []merge.Raise{{Account: "u"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Petition
		if codec.Decode(data, &p) != nil {
			return
		}
		r := Register{Term: 2}
		r.Serve(p)
		if r.Term < 2 || len(r.Raises) > MaxRaises {
			t.Errorf("the register is now %+v", r)
		}
	})
}
