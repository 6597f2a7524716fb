package moves_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug U10. No early line about a message, such as the one that marked it \Seen, may carry its deletion ahead of the handoff of a MOVE
// to another account, or the copy of a COPY, STORE and EXPUNGE. A disk that was lost in between would take mail that both had held.

// loseDiskInBacklog has Ann do something with an old message early in b's outage, and something late. When b is back, and has
// the first part of some accounts' backlogs, a's disk is lost. In the control she does it all late.
func loseDiskInBacklog(t *testing.T, early, late []string, begun ...string) {
	t.Parallel()
	for name, steps := range map[string][2][]string{"control": {nil, append(early, late...)}, "other mail comes in between": {early, late}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.RunCommands(r, a, "team", "SETACL INBOX ann lrswite")
				rig.RunCommands(r, a, "zoe", "SETACL INBOX ann lrswite")
				r.Must(r.Send(a, "ann", "the contract", 100))
				r.Must(r.Read(b, "ann"))
				r.Settle()

				r.Stop(b)
				rig.RunCommands(r, a, "ann", steps[0]...)
				for i := range 1000 {
					for _, account := range []string{"ann", "team", "zoe"} {
						r.Must(r.Send(a, account, fmt.Sprint("other mail ", i), 0))
					}
				}
				rig.RunCommands(r, a, "ann", steps[1]...)

				r.Wire.Limit(32 << 10)
				r.Restart(b, r.Sides[b].FS)
				for _, account := range begun {
					r.Await("the start of the backlog", func() bool {
						used, err := r.Sides[b].Usage(account)
						return err == nil && used.Messages > 100
					})
				}
				r.Sides[a].Dead.Store(true)
				r.Unplug(a)
				r.Wire.Limit(0)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Settle()
				time.Sleep(10 * time.Second)

				found := ""
				// It may be in any folder that it has been through, but must outlast an EXPUNGE there.
				for _, folder := range []string{"INBOX", "Trash", "Junk", "Sent", "Shared/team/INBOX", "Shared/zoe/INBOX"} {
					found += rig.RunCommands(r, b, "ann", "SELECT "+folder, "EXPUNGE").Ask("FETCH 1:* BODY[]")
				}
				if !strings.Contains(found, "the contract") {
					t.Error("both disks had held the message, and nobody has deleted its last copy, but it is in no folder")
				}
			})
		})
	}
}

// Bug U10.
func TestALostDiskLosesNoOldMailThatWasReadAndThenMovedToAnotherAccount(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, []string{"FETCH 1 BODY[]"}, []string{"UID MOVE 1 Shared/team/INBOX"}, "ann")
}

// Bug U10.
func TestALostDiskLosesNoOldMailThatWasReadAndThenCopiedAndExpunged(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, []string{"FETCH 1 BODY[]"}, []string{"COPY 1 Sent", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE"}, "ann")
}

// Bug U10.
func TestALostDiskLosesNoOldMailThatWasMovedBetweenAccountsTwice(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, []string{"MOVE 1 Shared/team/INBOX"}, []string{"SELECT Shared/team/INBOX", `SEARCH RETURN (SAVE) TEXT "the contract"`, "MOVE $ Shared/zoe/INBOX"}, "ann", "team")
}

// filingCommands is COPY, STORE and EXPUNGE of the contract.
func filingCommands(from, to string) []string {
	return []string{"SELECT " + from, `SEARCH RETURN (SAVE) TEXT "the contract"`, "COPY $ " + to, `STORE $ +FLAGS (\Deleted)`, "EXPUNGE"}
}

// Bug N6. The middle copy is deleted before it has crossed.
func TestALostDiskLosesNoOldMailThatWasCopiedAndExpungedTwice(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, filingCommands("INBOX", "Trash"), filingCommands("Trash", "Sent"), "ann")
}

// Bug N6.
func TestALostDiskLosesNoOldMailThatWasCopiedAndExpungedThreeTimes(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, append(filingCommands("INBOX", "Trash"), filingCommands("Trash", "Junk")...), filingCommands("Junk", "Sent"), "ann")
}

// Bug N6.
func TestALostDiskLosesNoOldMailWhoseCopyWasMovedToAnotherAccount(t *testing.T) {
	rig.Long(t)
	loseDiskInBacklog(t, filingCommands("INBOX", "Trash"), []string{"SELECT Trash", "MOVE 1 Shared/team/INBOX"}, "ann")
}

// Bug N6. Ann's log is short, and crosses long before the end of the team's.
func TestALostDiskLosesNoOldMailThatWasCopiedToAnotherAccountAndExpunged(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, doublings := range []int{0, 8} { // the second makes a COPY in parts
		t.Run(fmt.Sprint(2<<doublings, " messages"), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				rig.RunCommands(r, a, "team", "SETACL INBOX ann lrswite")
				r.Must(errors.Join(r.Send(a, "ann", "the contract", 100), r.Send(a, "ann", "the offer", 100)))
				for range doublings {
					rig.RunCommands(r, a, "ann", "COPY 1:* INBOX")
				}
				r.Settle()

				r.Stop(b)
				for i := range 3000 {
					r.Must(r.Send(a, "team", fmt.Sprint("other mail ", i), 0))
				}
				before := must.Get(r.Sides[a].Usage("ann"))(t)
				rig.RunCommands(r, a, "ann", "COPY 1:* Shared/team/INBOX")
				if now := must.Get(r.Sides[a].Usage("ann"))(t); now != before {
					t.Errorf("the COPY took the source's usage from %+v to %+v", before, now)
				}
				rig.RunCommands(r, a, "ann", `STORE 1:* +FLAGS (\Deleted)`, "EXPUNGE")

				r.Wire.Limit(32 << 10)
				r.Restart(b, r.Sides[b].FS)
				r.Await("Ann's deletions", func() bool {
					used, err := r.Sides[b].Usage("ann")
					return err == nil && used.Messages == 0
				})
				r.Sides[a].Dead.Store(true)
				r.Unplug(a)
				r.Wire.Limit(0)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Settle()
				time.Sleep(10 * time.Second)

				found := rig.RunCommands(r, b, "team").Ask(`SEARCH RETURN (COUNT) TEXT "the contract"`)
				if want := fmt.Sprintf("COUNT %d\r\n", 1<<doublings); !strings.Contains(found, want) {
					t.Errorf("the team's search got %q, want %q", found, want)
				}
			})
		})
	}
}

// Bug N6. With sound disks the handoff of a COPY files nothing, whatever has become of the copy.
func TestACopyToAnotherAccountIsMadeOnce(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.RunCommands(r, a, "team", "SETACL INBOX ann lrswite")
		r.Must(errors.Join(r.Send(a, "ann", "kept", 100), r.Send(a, "ann", "deleted", 100)))
		r.Settle()
		r.Part()
		rig.RunCommands(r, a, "ann", "COPY 1:2 Shared/team/INBOX", "SELECT Shared/team/INBOX", `STORE 2 +FLAGS (\Deleted)`, "EXPUNGE")
		r.Rejoin()
		r.Settle()
		for side, s := range r.Sides {
			r.Must(s.AwaitHandoffs(r.T.Context(), "ann"))
			if got := rig.RunCommands(r, side, "team").Ask("STATUS INBOX (MESSAGES)"); !strings.Contains(got, "MESSAGES 1)") {
				t.Errorf("on side %d the team has %q", side, got)
			}
		}
	})
}

// Bug N6. The link ends when b has the handoffs, and not the copies. So it files them, though a has moved one and deleted another.
func TestCopiesThatThePeerFiledFromTheirHandoffsMergeWithTheRealOnes(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.RunCommands(r, a, "team", "SETACL INBOX ann lrswite")
		for _, name := range []string{"copy that is kept", "copy that is moved", "copy that is deleted", "copy that b deletes"} {
			r.Must(r.Send(a, "ann", name, 100))
		}
		r.Settle()
		r.Stop(b)
		for i := range 2000 {
			r.Must(r.Send(a, "team", fmt.Sprint("other mail ", i), 0))
		}
		rig.RunCommands(r, a, "ann", "COPY 1:4 Shared/team/INBOX", `STORE 1:4 +FLAGS (\Deleted)`, "EXPUNGE")
		rig.RunCommands(r, a, "team", `STORE 2003 +FLAGS (\Deleted)`, "EXPUNGE", "MOVE 2002 Sent", `STORE 2001 +FLAGS (\Flagged)`)
		want := func(side int, folder, search string, n int) {
			t.Helper()
			if got := rig.RunCommands(r, side, "team", "EXAMINE "+folder).Ask("SEARCH RETURN (COUNT) " + search); !strings.Contains(got, fmt.Sprintf("COUNT %d\r\n", n)) {
				t.Errorf("%s in %s on side %d got %q, want %d", search, folder, side, got, n)
			}
		}

		r.Wire.Limit(32 << 10)
		r.Restart(b, r.Sides[b].FS)
		r.Await("Ann's deletions", func() bool {
			used, err := r.Sides[b].Usage("ann")
			return err == nil && used.Messages == 0
		})
		r.Part()
		time.Sleep(10 * time.Second)
		want(b, "INBOX", `TEXT "copy that"`, 4)
		rig.RunCommands(r, b, "team", `SEARCH RETURN (SAVE) TEXT "b deletes"`, `STORE $ +FLAGS (\Deleted)`, "EXPUNGE")

		r.RejoinAtFullSpeed()
		r.Settle()
		for side, s := range r.Sides {
			r.Must(s.AwaitHandoffs(r.T.Context(), "ann"))
			want(side, "INBOX", `TEXT "copy that"`, 1)
			want(side, "INBOX", `FLAGGED TEXT "is kept"`, 1)
			want(side, "Sent", `TEXT "copy that"`, 1)
		}
	})
}

// Bug U2. A MOVE between accounts derives the new message's identity from the old one's, and takes any record of that identity, even a tombstone,
// for the same move. After a lost disk a moved message can be in both folders. If somebody deletes the spare copy in the new folder,
// and the message is then moved there again, that MOVE gets OK, takes it out of its folder, and files nothing.

// Bug U2.
func TestAMoveBetweenAccountsThatIsRepeatedAfterALostDiskLosesNoMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, tidied := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("the spare copy is deleted first: ", tidied), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				const shared = "Shared/team/INBOX"
				has := func(folder string, n int) bool {
					return strings.Contains(rig.RunCommands(r, b, "ann").Ask("STATUS "+folder+" (MESSAGES)"), fmt.Sprintf("(MESSAGES %d)", n))
				}
				r.Pair()
				r.Must(rig.RunCommands(r, a, "team").Do("SETACL INBOX ann lrswite"))
				r.Must(r.Send(a, "ann", "the contract", 100))
				r.Settle()

				// While b is away, Ann works on a, and at last moves the message.
				r.Stop(b)
				ann := rig.RunCommands(r, a, "ann")
				for i := range 1500 {
					r.Must(ann.Do(fmt.Sprintf("APPEND Drafts {4+}\r\n%04d", i)))
				}
				r.Must(ann.Do("MOVE 1 " + shared))

				// The team's one change crosses before the last of Ann's, and then a's disk is lost.
				r.Wire.Limit(16 << 10)
				r.Restart(b, r.Sides[b].FS)
				go r.List(b, "team") // an account that a client opens goes first
				r.Await("the team's account", func() bool {
					used, err := r.Sides[b].Usage("team")
					return err == nil && used.Messages == 1
				})
				r.Sides[a].Dead.Store(true)
				r.Unplug(a)
				r.Wire.Limit(0)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.Settle()
				time.Sleep(time.Minute)
				if !has("INBOX", 1) || !has(shared, 1) {
					r.T.Fatalf("the story needs the message in both folders. In INBOX: %v; in the other: %v", has("INBOX", 1), has(shared, 1))
				}

				if tidied {
					team := rig.RunCommands(r, b, "team")
					r.Must(errors.Join(team.Do(`STORE 1 +FLAGS (\Deleted)`), team.Do("EXPUNGE")))
				}
				r.Must(rig.RunCommands(r, b, "ann").Do("MOVE 1 " + shared))
				time.Sleep(time.Minute)
				if has("INBOX", 0) && has(shared, 0) {
					t.Error("on a healthy pair a MOVE got OK, and the message is in neither folder")
				}
			})
		})
	}
}
