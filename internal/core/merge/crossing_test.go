package merge_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var crossings = flag.Uint64("crossings", 400, "how many seeds TestTheSameStepsEndAlikeHoweverTheyCross plays")

// A story is what two sides' clients do to one message, which begins in INBOX. Its steps are separated by commas:
//
//	a>Sent    a MOVE
//	a+ a- a*  \Deleted is set, or cleared; a conditional STORE turns \Flagged over
//	a!        the message is expunged
//	a?        a hears all that b has done, and b gets no confirmation
//	=         the sides meet, and agree
type story string

// Bugs EL1, EL8, KL10 and RQ3 to RQ6.
func TestAMoveSavesAMessageByWhatTheClientsDidAlone(t *testing.T) {
	for s, want := range map[story]string{
		"a>Trash,a>INBOX,b>Trash,b!":                                            "",
		"a>Sent,b+,b-,b>Trash,b!":                                               "Sent",
		"b+,b-,b>Sent,b>Trash,b!,a>Sent":                                        "",
		"a>Sent,a>Junk,a>Sent,b?,a>Junk,a>Sent,b>Trash,b!":                      "",
		"a>Sent,a>INBOX,b>Trash,b!":                                             "",
		"a!,b>Sent,b>INBOX":                                                     "",
		"a!,b>Sent,b>INBOX,b>Junk":                                              "Junk",
		"a!,b>Sent,b>INBOX,b!":                                                  "",
		"a>Trash,a!,b>Sent,b>Trash,b!":                                          "",
		"b>Sent,b>Trash,b!,a>Sent":                                              "",
		"b>Trash,a?,a>INBOX,b!":                                                 "INBOX",
		"a>Sent,=,a>Junk,=,a>Sent,b!":                                           "Sent",
		"b>Junk,a>Sent,a?,a>INBOX,b>Trash,b!":                                   "",
		"a>Sent,b>Junk,b?,a>Drafts,a>Sent,b!":                                   "",
		"a>Sent" + story(strings.Repeat(",b>Junk,b>INBOX", 40)):                 "INBOX",
		"b>Sent" + story(strings.Repeat(",b>Junk,b>Drafts", 40)) + ",b!,a>Sent": "",
	} {
		if got := s.promised(); got != want {
			t.Errorf("the model has %s end in %q, want %q", s, got, want)
		}
		s.check(t, 0)
	}
}

func TestTheSameStepsEndAlikeHoweverTheyCross(t *testing.T) {
	for seed := uint64(0); seed < *crossings; seed++ {
		randomStory(rand.New(rand.NewPCG(seed, 0))).check(t, seed)
	}
}

func randomStory(rng *rand.Rand) story {
	folders := []string{mailbox.Inbox, "Sent", "Trash", "Junk"}[:3+rng.IntN(2)]
	var steps []string
	for range 1 + rng.IntN(10) {
		side := "ab"[rng.IntN(2):][:1]
		switch n := rng.IntN(20); {
		case n < 13:
			steps = append(steps, side+">"+folders[rng.IntN(len(folders))])
		case n < 15:
			steps = append(steps, side+"+", side+"-")
		case n < 16:
			steps = append(steps, side+"*")
		case n < 19:
			steps = append(steps, side+"?")
		default:
			steps = append(steps, "=")
		}
	}
	// No side hears of a deletion before the end, so the story has one message throughout.
	deleter := rng.IntN(2)
	steps = append(steps, "ab"[deleter:][:1]+"!")
	mover := "ba"[deleter:][:1]
	for range rng.IntN(3) {
		steps = append(steps, mover+">"+folders[rng.IntN(len(folders))])
	}
	if rng.IntN(6) == 0 {
		steps = append(steps, mover+"!")
	}
	return story(strings.Join(steps, ","))
}

// promised returns the folder in which promise 4 has the message end, or "". It goes by the steps' order, and reads no facts.
func (s story) promised() string {
	type move struct {
		step, side int
		to         string
	}
	var made, shown [2][]move // shown has each place in which a side's clients could see the message
	var heard [2]move         // the peer's last
	var deleted [2]bool
	start := move{step: -1, side: -1, to: mailbox.Inbox}
	shown, heard = [2][]move{{start}, {start}}, [2]move{start, start}
	last := func(moves []move) move { return moves[len(moves)-1] }
	hear := func(side int) {
		if len(made[1-side]) > 0 {
			if heard[side] = last(made[1-side]); heard[side].step > last(shown[side]).step {
				shown[side] = append(shown[side], heard[side])
			}
		}
	}
	for i, step := range strings.Split(string(s), ",") {
		switch side := int(step[0] - 'a'); {
		case step == "=":
			hear(0)
			hear(1)
		case step[1] == '?':
			hear(side)
		case step[1] == '!':
			deleted[side] = true
		case step[1] == '>':
			made[side], shown[side] = append(made[side], move{i, side, step[2:]}), append(shown[side], move{i, side, step[2:]})
		}
	}
	if deleted == [2]bool{} {
		return slices.MaxFunc(slices.Concat(shown[0], shown[1]), func(x, y move) int { return cmp.Compare(x.step, y.step) }).to
	}
	deleter := slices.Index(deleted[:], true)
	mover := 1 - deleter
	if deleted[mover] || len(made[mover]) == 0 || last(made[mover]) == heard[deleter] {
		return ""
	}
	// The moves that count began where the deleting side last knew of, or where its own move had put the message for the mover.
	end, began := last(made[mover]), heard[deleter]
	for _, m := range shown[mover] {
		if m.side == deleter && m.step < end.step && m.step > began.step {
			began = m
		}
	}
	madeToo := slices.ContainsFunc(made[deleter], func(m move) bool { return m.step > began.step && m.to == end.to })
	if end.to == began.to || madeToo {
		return ""
	}
	return end.to
}

// crossing is a pair that plays a story. Each side lodges each answer.
type crossing struct {
	race
	sides   [2]*merge.Account
	sent    [2]uint64
	streams [2][]merge.Lodgment
	rng     *rand.Rand
}

func (s story) check(t *testing.T, seed uint64) {
	t.Helper()
	want := s.promised()
	for _, way := range ways {
		for side := range 2 {
			c := &crossing{race: newRace(t), rng: rand.New(rand.NewPCG(seed, 1))}
			c.sides = [2]*merge.Account{c.a, c.b}
			c.a.Self.Bin.Keeps, c.b.Self.Bin.Keeps = true, true
			c.deliver(c.a, 'x', "")
			c.meet()
			for step := range strings.SplitSeq(string(s), ",") {
				c.play(step)
			}
			way.cross(c, side)
			for _, a := range c.sides {
				if got := foldersOfMail(a); got != want {
					t.Errorf("%s, with %c %s: %v has it in %q, want %q", s, 'a'+side, way.name, a.Self.Side, got, want)
				}
			}
		}
	}
}

func foldersOfMail(a *merge.Account) string {
	var names []string
	for _, m := range a.Ledger.Recount() {
		if !m.Gone {
			names = append(names, a.Ledger.Folder(m.Folder).Fact.Name)
		}
	}
	return strings.Join(names, " ")
}

func (c *crossing) play(step string) {
	if step == "=" {
		c.meet()
		return
	}
	side := int(step[0] - 'a')
	on := race{c.T, c.sides[side], c.sides[1-side]}
	folder := foldersOfMail(on.a)
	switch step[1] {
	case '?':
		c.send(1-side, math.MaxInt)
		return
	case '>':
		on.moveAll(on.a, folder, step[2:])
	case '+':
		on.flagSole(folder, mailbox.AddFlags, mailbox.Deleted)
	case '-':
		on.flagSole(folder, mailbox.RemoveFlags, mailbox.Deleted)
	case '*':
		ref, e := on.only(on.a, folder)
		change := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged}, Conditional: true, UnchangedSince: e.ModSeq}
		if slices.Contains(e.Flags, mailbox.Flagged) {
			change.Op = mailbox.RemoveFlags
		}
		_, err := on.a.Store(ref, []mailbox.UID{e.UID}, change)
		on.must(err)
	case '!':
		on.must(on.a.Remove(on.sole(folder)))
	}
	var cursor ledger.Position
	if n := len(c.streams[side]); n > 0 {
		cursor = c.streams[side][n-1].Last()
	}
	l, _ := on.a.Lodge(cursor, math.MaxInt)
	var stored merge.Lodgment
	on.must(codec.Decode(codec.Append(nil, &l), &stored))
	c.streams[side] = append(c.streams[side], stored)
}

// send lets so many of a side's changes cross, and reports whether more are waiting.
func (c *crossing) send(from, room int) (more bool) {
	changes, through := c.sides[from].ChangesAfter(c.sent[from], room)
	for i := range changes {
		var decoded merge.Change
		if err := codec.Decode(codec.Append(nil, &changes[i]), &decoded); err != nil {
			c.Fatal(err)
		}
		changes[i] = decoded
	}
	c.sides[1-from].Merge(changes)
	c.sent[from] = through
	return through < c.sides[from].Ledger.Own
}

func (c *crossing) meet() {
	for range 3 {
		for side, a := range c.sides {
			a.Tree()
			c.send(side, math.MaxInt)
		}
	}
	for _, a := range c.sides {
		for _, f := range a.Tree() {
			_, err := a.Open(f.Ref())
			c.must(err)
		}
		a.Ledger.Trim(a.Ledger.Seq, 0)
	}
}

// trickle lets up to so many changes cross, one at a time and from either side.
func (c *crossing) trickle(changes int) {
	for range changes {
		c.send(c.rng.IntN(2), 1)
	}
}

// lose takes a side's disk away after a link that was cut half way. Its changes are taken before or after the rebuild.
func (c *crossing) lose(side int, take func(survivor *merge.Account)) {
	if c.rng.IntN(2) == 0 {
		c.trickle(c.rng.IntN(12))
	}
	survivor := c.sides[1-side]
	rebuild := func() { survivor.Resupply(new(merge.Offering), math.MaxInt) }
	survivor.NoteLostPeer()
	if c.rng.IntN(2) == 0 {
		rebuild()
		take(survivor)
	} else {
		take(survivor)
		rebuild()
	}
	c.sides[side] = survivor
}

func (c *crossing) read(survivor *merge.Account, stream []merge.Lodgment) {
	for i := range stream {
		if !survivor.InheritLodged(&stream[i]) {
			c.Fatalf("entry %d was refused", i)
		}
	}
}

// ways has those in which a side's changes can reach the other.
var ways = []struct {
	name  string
	cross func(c *crossing, side int)
}{
	{"heard first", func(c *crossing, side int) {
		c.send(side, math.MaxInt)
		c.meet()
	}},
	{"heard first, line by line", func(c *crossing, side int) {
		for c.send(side, 1) {
			c.sides[side].Ledger.Confirm(c.sent[side])
		}
		c.meet()
	}},
	{"crossing the other's lines", func(c *crossing, _ int) {
		c.trickle(30)
		c.meet()
	}},
	{"lost, and read from a stand-in", func(c *crossing, side int) {
		merge.LookAhead(c.streams[side])
		c.lose(side, func(survivor *merge.Account) { c.read(survivor, c.streams[side]) })
	}},
	{"lost, and read an entry at a time", func(c *crossing, side int) {
		c.lose(side, func(survivor *merge.Account) { c.read(survivor, c.streams[side]) })
	}},
	{"replaced, and handing over", func(c *crossing, side int) {
		c.lose(side, func(survivor *merge.Account) {
			changes, _ := c.sides[side].LateChangesAfter(c.sides[side].Ledger.Stored, math.MaxInt)
			survivor.Inherit(changes)
		})
	}},
}

// Bug RQ4.
func TestAStreamShowsNoMailThatItGoesOnToTakeBack(t *testing.T) {
	o := newOutage(t)
	o.removeFirst(o.b, mailbox.Inbox)
	for _, hop := range [][2]string{{mailbox.Inbox, "Sent"}, {"Sent", mailbox.Inbox}} {
		o.moveAll(o.a, hop[0], hop[1])
		o.answer()
	}
	merge.LookAhead(o.stream)
	for i := range o.stream {
		o.b.InheritLodged(&o.stream[i])
		o.wantIn('x', "")
	}
}

// Bug K280.
func TestADeleteSparesAFolderThatTheOtherSideHasRenamed(t *testing.T) {
	for _, c := range []struct {
		steps string // a side, and the folder's new name; with none it deletes the folder, and with ? it hears the other
		want  string
	}{
		{"aArchive b", "Archive"},
		{"b aArchive", "Archive"},
		{"aArchive bBin b", "Bin"},
		{"bBin b aArchive", "Archive"},
		{"aArchive aWork b", ""},
		{"aArchive bArchive b", ""},
		{"aArchive b? b", ""},
		{"aArchive b? bBin b", ""},
		{"aArchive a b", ""},
		{"aArchive bArchive bBin b", ""}, // Bug MV5.
		{"aArchive aWork bBin b", ""},
		{"bBin a? aWork b", "Work"},
	} {
		for _, first := range []string{"a", "b"} {
			for _, mail := range []bool{true, false} {
				t.Run(fmt.Sprint(c.steps, " ", first, " ", mail), func(t *testing.T) {
					r, copies := newRace(t), int64(0)
					if r.must(r.a.Create("Work", "")); mail {
						r.deliver(r.a, 'x', "Work")
						copies = 1
					}
					r.agree(copies)
					sides := map[string]race{"a": r, "b": r.turned()}
					for step := range strings.FieldsSeq(c.steps) {
						switch on := sides[step[:1]]; step[1:] {
						case "":
							on.must(on.a.Delete(on.ownFolders()))
						case "?":
							tell(on.b, on.a)
						default:
							on.must(on.a.Rename(on.ownFolders(), step[1:]))
						}
					}
					if c.want == "" {
						copies = 0
					}
					sides[first].endsWithCopies(copies)
					for _, on := range sides {
						if got := on.ownFolders(); got != c.want || copies > 0 && foldersOfMail(on.a) != c.want {
							t.Errorf("%v has the folders %q, and mail in %q; want %q", on.a.Self.Side, got, foldersOfMail(on.a), c.want)
						}
					}
				})
			}
		}
	}
}

// Bug K280.
func TestARenameSavesNoMailThatWasExpunged(t *testing.T) {
	r := newRace(t)
	r.mailInWork()
	r.agree(1)
	r.must(r.a.Rename("Work", "Archive"))
	r.removeFirst(r.b, "Work")
	r.must(r.b.Delete("Work"))
	r.ends("Archive[]")
	r.endsWithCopies(0)
}

// Bug K280. Side b has the folder, but a has no confirmation of that. So its RENAME makes the folder anew.
func TestADeleteSparesAFolderThatARenameHasMadeAnew(t *testing.T) {
	r := newRace(t)
	r.mailInWork()
	tell(r.a, r.b)
	r.must(r.a.Rename("Work", "Archive"))
	r.must(r.b.Delete("Work"))
	if r.endsWithCopies(1); foldersOfMail(r.b) != "Archive" {
		t.Errorf("the mail is in %q", foldersOfMail(r.b))
	}
}

// Bug K280.
func TestARenameOnALostDiskSavesTheFolder(t *testing.T) {
	for name, c := range map[string]struct {
		rebuiltFirst bool
		names        []string
		want         string
	}{
		"before the rebuild": {false, []string{"Work", "Archive"}, "Archive"},
		"after it":           {true, []string{"Work", "Archive"}, "Archive"},
		"there and back":     {false, []string{"Work", "Archive", "Work"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			o := &outage{race: newRace(t)}
			o.mailInWork()
			o.agree(1)
			for i, to := range c.names[1:] {
				o.must(o.a.Rename(c.names[i], to))
				o.answer()
			}
			o.must(o.b.Delete("Work"))
			if o.b.NoteLostPeer(); c.rebuiltFirst {
				o.b.Resupply(new(merge.Offering), math.MaxInt)
				o.b.Ledger.Trim(o.b.Ledger.Seq, 0)
			}
			merge.LookAhead(o.stream)
			o.read()
			if o.wantIn('x', c.want); o.turned().ownFolders() != c.want {
				t.Errorf("the folders are %q", o.turned().ownFolders())
			}
		})
	}
}

// Side a's mail has brought the folder back, and b's DELETE has missed no RENAME of that.
func TestARenameOfAFolderThatHasComeBackRevivesNoMail(t *testing.T) {
	o := &outage{race: newRace(t)}
	o.mailInWork()
	o.agree(1)
	o.deliver(o.a, 'y', "Work")
	o.answer()
	o.flagSole("Work", mailbox.AddFlags, mailbox.Seen)
	o.must(o.b.Delete("Work"))
	o.b.NoteLostPeer()
	o.read()
	o.must(o.b.Rename("Work", "Archive"))
	o.answer()
	o.read()
	o.b.Resupply(new(merge.Offering), math.MaxInt)
	o.wantIn('x', "")
	o.wantIn('y', "Archive")
}

// Bug MV5.
func TestAParentsRenameSavesNoFolderFromADelete(t *testing.T) {
	r := newRace(t)
	r.must(r.a.Create("Projects/Old", ""))
	r.deliver(r.a, 'x', "Projects/Old")
	r.agree(1)
	r.must(r.a.Rename("Projects", "Work"))
	r.must(r.b.Delete("Projects/Old"))
	if r.endsWithCopies(0); r.ownFolders() != "" {
		t.Errorf("the folders are %q", r.ownFolders())
	}
}

// Bug MV1.
func TestALostDisksRenameSavesNoMailThatItHasDeletedToo(t *testing.T) {
	rename := func(o *outage) { o.must(o.a.Rename("Work", "Archive")) }
	expunge := func(o *outage) { o.removeFirst(o.a, o.ownFolders()) }
	remove := func(o *outage) { o.must(o.a.Delete("Archive")) }
	for i, steps := range [][]func(*outage){{rename, remove}, {rename, expunge}, {expunge, rename}} {
		o := &outage{race: newRace(t)}
		o.mailInWork()
		o.agree(1)
		for _, step := range steps {
			step(o)
			o.answer()
		}
		o.must(o.b.Delete("Work"))
		o.read()
		if o.b.Resupply(new(merge.Offering), math.MaxInt); o.b.Ledger.Messages != 0 {
			t.Errorf("story %d: the mail is back", i)
		}
	}
}

// ownFolders returns the names of those that clients have made, as a shows them.
func (r race) ownFolders() string {
	var names []string
	for _, f := range r.a.Tree() {
		if f.ID() > mailbox.LastDefaultID {
			names = append(names, f.Name)
		}
	}
	return strings.Join(names, " ")
}
