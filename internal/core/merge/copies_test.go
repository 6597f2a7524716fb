package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// attempt has a side take the delivery x for a recipient. With no folders it runs no script.
func (r race) attempt(on *merge.Account, to mailbox.Recipient, folders ...string) {
	if len(folders) == 0 {
		r.must(on.DeliverTo(mailbox.ID{'x'}, merge.Mail{}, to, mailbox.Quota{}))
		return
	}
	want := mailbox.Filing{For: to}
	for _, name := range folders {
		want.Copies = append(want.Copies, mailbox.Copy{Folder: name})
	}
	_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, want, mailbox.Quota{})
	r.must(err)
}

var (
	itself  = mailbox.Recipient{}
	sales   = mailbox.Recipient{Alias: "sales"}
	support = mailbox.Recipient{Alias: "support"}
)

// newDesk has some folders on both sides.
func newDesk(t *testing.T) race {
	r := newUpgradedRace(t)
	for _, name := range []string{"Sales", "Support", "Done"} {
		r.must(r.a.Create(name, ""))
	}
	r.agree(0)
	return r
}

// Bugs EL4, EL5, EL7, DV1, DV2 and K210.
func TestEachFolderThatAnAttemptChoseHasItsCopy(t *testing.T) {
	for name, story := range map[string]func(r race) []string{
		"an alias on each side": func(r race) []string {
			r.attempt(r.a, sales, "Sales")
			r.attempt(r.b, support, "Support")
			return []string{"Sales", "Support"}
		},
		"the account's own name beside an alias": func(r race) []string {
			r.attempt(r.a, itself)
			r.attempt(r.b, support, "Support")
			return []string{mailbox.Inbox, "Support"}
		},
		"one alias's copy is deleted": func(r race) []string {
			r.attempt(r.a, sales, "Sales")
			r.attempt(r.b, support, "Support")
			r.removeFirst(r.a, "Sales")
			return []string{"Support"}
		},
		"one alias is retried": func(r race) []string {
			r.attempt(r.a, sales, "Sales")
			r.attempt(r.a, support, "Support")
			r.attempt(r.b, support, "Support")
			return []string{"Sales", "Support"}
		},
		"one copy against two": func(r race) []string {
			r.attempt(r.a, itself, mailbox.Inbox, "Sales")
			r.attempt(r.b, itself, "Sales")
			return []string{mailbox.Inbox, "Sales"}
		},
		"one of two is deleted": func(r race) []string {
			r.attempt(r.a, itself, "Support", "Sales")
			r.removeFirst(r.a, "Sales")
			r.attempt(r.b, itself, "Sales")
			return []string{"Support"}
		},
		"one of two is moved": func(r race) []string {
			r.attempt(r.a, itself, "Support", "Sales")
			r.moveAll(r.a, "Sales", "Done")
			r.attempt(r.b, itself, "Sales")
			return []string{"Support", "Done"}
		},
		"one is moved to where the other was filed": func(r race) []string {
			r.attempt(r.a, itself, "Junk")
			r.moveAll(r.a, "Junk", mailbox.Inbox)
			r.attempt(r.b, itself)
			return []string{mailbox.Inbox}
		},
		"both sides file two, and a client puts them together": func(r race) []string { // Bug MV3.
			r.attempt(r.a, itself, "Sales", mailbox.Inbox)
			r.attempt(r.b, itself, "Sales", mailbox.Inbox)
			r.moveAll(r.a, "Sales", mailbox.Inbox)
			return []string{mailbox.Inbox, mailbox.Inbox}
		},
		"one side files two, and the other's client puts them together": func(r race) []string { // Bug MV3.
			r.attempt(r.b, itself, "Sales", mailbox.Inbox)
			tell(r.b, r.a)
			r.moveAll(r.a, "Sales", mailbox.Inbox)
			return []string{mailbox.Inbox, mailbox.Inbox}
		},
		"one is moved to where the next alias's goes": func(r race) []string {
			r.attempt(r.a, sales, "Sales")
			r.moveAll(r.a, "Sales", "Support")
			r.attempt(r.a, support, "Support")
			return []string{"Support"}
		},
		"a script names INBOX for a folder's mail, and the other side lacks that folder": func(r race) []string {
			r.must(r.b.Create("New", ""))
			r.attempt(r.a, mailbox.Recipient{Detail: "New"})
			r.attempt(r.b, mailbox.Recipient{Detail: "New"}, "New", mailbox.Inbox)
			r.removeFirst(r.a, mailbox.Inbox)
			return []string{"New"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDesk(t)
			r.endsIn(story(r)...)
			r = newDesk(t)
			r.turned().endsIn(story(r)...)
		})
	}
}

// Bug KN14, with a client at work.
func TestAFolderThatIsMadeAgainSharesItsCopyWithTheFirst(t *testing.T) {
	for _, folder := range []string{"Sales", "Junk"} {
		for _, fate := range []string{folder, "Done", ""} {
			r := newDesk(t)
			r.must(r.a.Delete(folder))
			r.fileByScript(r.a, folder, "")
			r.fileByScript(r.b, folder, "")
			if fate == "" {
				r.removeFirst(r.a, folder)
			} else if fate != folder {
				r.moveAll(r.a, folder, fate)
			}
			r.endsIn(fate)
		}
	}
}

// Side a has deleted the first folder of a name, and b has renamed it. Or b has yet to know of an upgrade.
func TestAFolderThatTheSidesNameItsCopyAfterDifferentlyHasOne(t *testing.T) {
	for _, renamed := range []bool{false, true} {
		r := newDesk(t)
		r.must(r.a.Delete("Sales"))
		if r.b.Self.Peer16 = renamed; renamed {
			r.must(r.b.Rename("Sales", "Old"))
		} else {
			r.must(r.b.Delete("Sales"))
		}
		r.fileByScript(r.a, "Sales", "")
		r.fileByScript(r.b, "Sales", "")
		r.endsIn("Sales")
	}
}

// fileAsOnlyCopy does what 1.3.0 does for a script that makes one copy, and leaves no memo.
func (r race) fileAsOnlyCopy(on *merge.Account, folder string) {
	r.deliver(on, 'x', folder)
	fact := on.Ledger.Message(mailbox.ID{'x'}).Message
	fact.Filed = fact.Folder
	on.Ledger.PutFact(fact, on.Self.Age)
}

// Bugs EL4 and DV5, for mail that 1.3.0 has filed.
func TestAnOnlyCopyOfAnEarlierReleaseCountsForItsFolderAlone(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		r, left := newDesk(t), "Sales"
		if r.fileAsOnlyCopy(r.a, "Sales"); deleted {
			r.removeFirst(r.a, "Sales")
			left = ""
		}
		r.attempt(r.b, itself, "Sales")
		r.endsIn(left)
		r.attempt(r.a, sales, "Sales")
		r.attempt(r.b, support)
		r.endsIn(left, mailbox.Inbox)
	}
}

// Bug DV5.
func TestARefusedRedirectGoesToINBOXWhateverBecameOfAnotherAliasesCopy(t *testing.T) {
	for bits := range 4 {
		r, left := newDesk(t), "Sales"
		if bits&1 != 0 {
			r.fileAsOnlyCopy(r.a, "Sales")
		} else {
			r.attempt(r.a, sales, "Sales")
		}
		post := mailbox.Post{To: "elsewhere", Forwards: true}
		_, err := r.a.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: support, Redirects: []mailbox.Post{post}}, mailbox.Quota{})
		if r.must(err); bits&2 != 0 {
			r.removeFirst(r.a, "Sales")
			left = ""
		}
		if !r.a.EndPost(mailbox.ID{'x'}.Posted(post), true) {
			t.Errorf("case %d: it says that the mail is not in INBOX", bits)
		}
		r.endsIn(left, mailbox.Inbox)
	}
}

// desk is a model of one side's copies of a delivery. Each is known by the folder that it was filed in.
type desk struct {
	taken map[string]bool   // by alias
	at    map[string]string // where each is; nowhere if it is deleted
}

func (d desk) holds(folder string) bool {
	return slices.Contains(slices.Collect(maps.Values(d.at)), folder)
}

// Bugs EL4, EL5, EL7, DV1, DV2 and K210. The sides are apart. Each takes attempts for any alias, by any script or none, and its clients
// move and delete the copies. Then the logs cross in pieces. Rival changes of one copy have rules and tests of their own, so each has one user.
func TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy(t *testing.T) {
	folders := []string{mailbox.Inbox, "Junk", "Sales", "Support", "Done"}
	for seed := range uint64(3000) {
		r, random := newDesk(t), rand.New(rand.NewPCG(seed, 0))
		sides, user := []*merge.Account{r.a, r.b}, map[string]int{}
		var desks [2]desk
		for i := range desks {
			desks[i] = desk{map[string]bool{}, map[string]string{}}
		}
		var story []string
		detail := []string{"", "", "Sales", "none"}[seed%4]
		for range 2 + random.IntN(8) {
			side := random.IntN(2)
			on, d := sides[side], desks[side]
			if filed := folders[random.IntN(len(folders))]; d.at[filed] != "" && (user[filed] == 0 || user[filed] == 1+side) {
				to := append(folders, "", "")[random.IntN(len(folders)+2)]
				if d.holds(to) && to != "" {
					continue
				}
				if to == "" {
					r.removeFirst(on, d.at[filed])
				} else {
					r.moveAll(on, d.at[filed], to)
				}
				story = append(story, fmt.Sprintf("%v moves %s to %q", on.Self.Side, d.at[filed], to))
				d.at[filed], user[filed] = to, 1+side
				continue
			}
			to := mailbox.Recipient{Alias: []string{"", "sales", "support"}[random.IntN(3)], Detail: detail}
			var chosen []string
			for _, i := range random.Perm(len(folders))[:random.IntN(4)] {
				if detail == "" || folders[i] != mailbox.Inbox { // that copy has a story above
					chosen = append(chosen, folders[i])
				}
			}
			r.attempt(on, to, chosen...)
			story = append(story, fmt.Sprintf("%v files for %v in %v", on.Self.Side, to, chosen))
			if len(chosen) == 0 {
				chosen = []string{map[bool]string{true: detail, false: mailbox.Inbox}[detail == "Sales"]}
			}
			for _, name := range chosen {
				if _, had := d.at[name]; !had && !d.taken[to.Alias] && !d.holds(name) {
					d.at[name] = name
				}
			}
			d.taken[to.Alias] = true
		}

		for through := [2]uint64{}; through[0] < r.a.Ledger.Own || through[1] < r.b.Ledger.Own; {
			side := random.IntN(2)
			var changes []merge.Change
			changes, through[side] = sides[side].ChangesAfter(through[side], 1+random.IntN(4))
			sides[1-side].Merge(changes)
		}
		least, most := wantedCopies(desks, user)
		for _, side := range sides {
			got := map[string]int{}
			for _, m := range side.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone }) {
				got[side.Ledger.Folder(m.Folder).Fact.Name]++
			}
			for _, name := range folders {
				if got[name] < least[name] || got[name] > most[name] {
					t.Fatalf("seed %d: side %v has %d in %s, want %d to %d, after %q", seed, side.Self.Side, got[name], name, least[name], most[name], story)
				}
			}
		}
	}
}

// wantedCopies returns how many each folder must end with. It may have more than one only if clients have moved several there.
func wantedCopies(desks [2]desk, user map[string]int) (least, most map[string]int) {
	least, most = map[string]int{}, map[string]int{}
	for _, d := range desks {
		for filed := range d.at {
			if user[filed] == 0 {
				least[filed] = 1
			}
		}
	}
	for filed, side := range user {
		at := desks[side-1].at[filed]
		least[at] = 1
		most[at]++
	}
	for name := range least {
		most[name] = max(most[name], 1)
	}
	return least, most
}

// Bug SH3. One attempt is filed with the mark, and the other, on the peer or for another alias, without.
func TestAScriptsDeletedMarkStaysOnlyIfEachAttemptSetsIt(t *testing.T) {
	for bits := range 8 {
		r := newDesk(t)
		for i, on := range []*merge.Account{r.a, []*merge.Account{r.a, r.b}[bits>>2]} {
			kept := mailbox.Copy{Folder: mailbox.Inbox, Flags: []string{mailbox.Deleted}[:bits>>i&1]}
			_, err := on.File(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{For: []mailbox.Recipient{sales, support}[i], Copies: []mailbox.Copy{kept}}, mailbox.Quota{})
			r.must(err)
		}
		for _, meet := range []race{r, r.turned()} {
			tell(meet.b, meet.a)
			if marked := meet.a.Ledger.Message(mailbox.ID{'x'}).Has(mailbox.Deleted); marked != (bits&3 == 3) {
				t.Errorf("case %03b: on side %v it is marked: %v", bits, meet.a.Self.Side, marked)
			}
		}
	}
}

// Bug MV3. A stand-in has each line as it was when it was the last.
func TestALodgedMoveThatWasTakenBackDropsNoCopy(t *testing.T) {
	r := newDesk(t)
	r.attempt(r.b, itself, "Sales")
	var stream []merge.Lodgment
	through := r.a.Ledger.Own
	for _, step := range []func(){
		func() { r.attempt(r.a, itself) },
		func() { r.moveAll(r.a, mailbox.Inbox, "Sales") },
		func() { r.moveAll(r.a, "Sales", mailbox.Inbox) },
	} {
		step()
		var l merge.Lodgment
		l.Changes, through = r.a.ChangesAfter(through, 100)
		stream = append(stream, l)
	}
	merge.LookAhead(stream)
	for _, l := range stream {
		r.b.Inherit(l.Changes)
	}
	if r.b.Ledger.Messages != 2 {
		t.Errorf("the pair has %d copies, want 2", r.b.Ledger.Messages)
	}
}

// Bugs MV2 and MV4. Both sides have one script, and a client moves or deletes either attempt.
func TestOneScriptsAttemptsAreOneMessage(t *testing.T) {
	for name, file := range map[string]func(race){
		"only one makes the folder of the address": func(r race) {
			r.must(r.b.Create("New", ""))
			r.fileByScript(r.a, "New", "New")
			r.fileByScript(r.b, "New", "New")
		},
		"one has 1.3.0": func(r race) {
			r.a.Self.Peer16 = false
			r.must(r.b.Create("New", ""))
			r.fileByScript(r.a, "New", "")
			r.fileAsOnlyCopy(r.b, "New")
		},
	} {
		for bits := range 4 {
			t.Run(fmt.Sprint(name, bits), func(t *testing.T) {
				r := newDesk(t)
				file(r)
				on, fate := []*merge.Account{r.a, r.b}[bits&1], []string{"", "Done"}[bits>>1]
				if fate == "" {
					r.removeFirst(on, "New")
				} else {
					r.moveAll(on, "New", fate)
				}
				r.endsIn(fate)
			})
		}
	}
}
