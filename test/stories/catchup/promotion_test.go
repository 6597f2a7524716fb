package catchup_test

import (
	"encoding/base32"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bug N1. After a split brain, a message's keywords crossed in its fact, again in the follower's report, and again in the leader's verdict.

// That is 1.2 MB of keywords on each side. Its facts are twice that: one crosses for the delivery, and one for the STORE.
const keywordMessages = 80

// keywordSet returns one of eight sets, each about as much as a message may have. Together they nearly fill a folder's list.
func keywordSet(set int) []string {
	noise := rand.NewChaCha8([32]byte{byte(set % 8)})
	keywords := make([]string, 60)
	for i := range keywords {
		var bytes [155]byte
		_, _ = noise.Read(bytes[:]) // it never fails
		keywords[i] = base32.StdEncoding.EncodeToString(bytes[:])
	}
	return keywords
}

func addFlags(r *rig.Rig, side int, account string, folder mailbox.Ref, uid mailbox.UID, flags ...string) {
	r.T.Helper()
	h := r.Sides[side].Open(account)
	defer h.Close()
	_, err := h.Store(r.T.Context(), folder, []mailbox.UID{uid}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: flags})
	r.Must(err)
}

// showKeywordsApart cuts the link, and has each side show new mail that is full of keywords.
func showKeywordsApart(r *rig.Rig, account string, messages int) {
	r.Part()
	for side := range r.Sides {
		for i := range messages {
			r.Must(r.Send(side, account, fmt.Sprint(side, " kept ", i), 10))
		}
		v, err := r.List(side, account)
		r.Must(err)
		for i, m := range v.Listed[len(v.Listed)-messages:] {
			addFlags(r, side, account, v.Ref, m.UID, keywordSet(i)...)
		}
		r.Must(r.Read(side, account))
	}
}

// promotesInTime heals the partition with a narrow link.
func promotesInTime(r *rig.Rig, account string, rate int) {
	r.T.Helper()
	r.Wire.Limit(rate)
	began := time.Now()
	r.Rejoin()
	r.KeepsTheLink(func() {
		for !(r.Sides[a].Status().CaughtUp && r.Sides[b].Status().CaughtUp) && time.Since(began) < 5*time.Minute {
			time.Sleep(time.Second)
		}
	})
	if took := time.Since(began); took > time.Minute {
		r.T.Errorf("the sides took %v to agree", took)
	}
	r.Wire.Limit(0)
	r.ConvergeWithin(1)
	v, err := r.List(a, account)
	r.Must(err)
	full := 0
	for _, m := range v.Listed {
		if len(m.Flags) >= 60 {
			full++
		}
	}
	if full < 2*keywordMessages {
		r.T.Errorf("only %d messages have all their keywords", full)
	}
}

// Bug N1.
func TestAnAccountFullOfKeywordsIsPromotedInTime(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "the facts take 30 s", func(r *rig.Rig, account string) {
		showKeywordsApart(r, account, keywordMessages)
		promotesInTime(r, account, 80<<10)
	})
}

// Bug N1. The entries of a report then differ from the leader's facts, and those of a verdict from what the follower had.
func TestKeywordsThatTheSidesHaveChangedApartAreAllKept(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "on both sides", func(r *rig.Rig, account string) {
		showKeywordsApart(r, account, 8)
		r.Rejoin()
		r.Settle()
		r.Part()
		for side := range r.Sides {
			v, err := r.Look(side, account)
			r.Must(err)
			for _, m := range v.Listed {
				addFlags(r, side, account, v.Ref, m.UID, fmt.Sprint("$Side", side))
			}
			r.Must(r.Mark(side, account, fmt.Sprint(side, " kept 0"), mailbox.Deleted))
		}
		before, err := r.Look(a, account)
		r.Must(err)
		r.Rejoin()
		r.ConvergeWithin(1)
		after, err := r.Look(b, account)
		r.Must(err)
		if after.Validity != before.Validity || len(after.Listed) != len(before.Listed)-1 {
			r.T.Fatalf("%+v became %+v", before.Status, after.Status)
		}
		for _, m := range after.Listed {
			i := slices.IndexFunc(before.Listed, func(old rig.Shown) bool { return old.UID == m.UID })
			if i < 0 || !slices.Equal(m.Flags, slices.Sorted(slices.Values(slices.Concat(before.Listed[i].Flags, []string{"$Side1"})))) {
				r.T.Errorf("%q has a new UID, or the wrong flags", rig.NameOf(m.Text))
			}
		}
	})
}

// Bug N1. Each line of the log crossed with all of its message's keywords.
func TestKeywordsCrossOnceHoweverOftenTheirMessageHasChanged(t *testing.T) {
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		showKeywordsApart(r, rig.AccountAt(a), keywordMessages)
		promotesInTime(r, rig.AccountAt(a), 32<<10) // once would take 38 s
	})
}

// Bug N9. If the leader has promoted all that both sides showed apart, and the link breaks before the peer has stored that verdict, the
// leader shows the new UIDs alone, and the peer its old ones. So the next join promotes all of it again, and so on for each such link.
func TestLinksThatAreTooShortForAVerdictRenumberNoBacklogAgainAndAgain(t *testing.T) {
	rig.Long(t)
	for range 6 { // in most runs the verdict gets through
		if rig.Story(t, flapUnderAVerdict); t.Failed() {
			return
		}
	}
}

func flapUnderAVerdict(r *rig.Rig) {
	rig.Stock(r)
	account := rig.AccountAt(a)
	lookAtBoth := func() {
		for side := range r.Sides {
			_, err := r.List(side, account)
			r.Must(err)
		}
	}
	r.Part()
	for i := range 600 {
		r.Must(r.Send(i%2, account, fmt.Sprint("apart ", i), 10))
	}
	lookAtBoth()
	r.Wire.Limit(16 << 10)
	for range 4 {
		r.Rejoin()
		r.Must(r.Status(a, account)) // it answers at about the time of the join
		r.Part()
		lookAtBoth()
		time.Sleep(rig.Bound)
	}
	r.Wire.Limit(0)
	r.Rejoin()
	r.ConvergeWithin(2)
}

// Bug N9. A draft takes several round trips, and each would wait for the slow disk.
func TestALongPromotionBesideASlowDiskDelaysNoClientOfTheLeader(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		account := rig.AccountAt(a)
		r.Part()
		for i := range 36 { // just enough for a draft
			r.Must(r.Send(i%2, account, fmt.Sprint("apart ", i), 10))
		}
		for side := range r.Sides {
			r.Must(r.Read(side, account))
		}
		cure := r.Stall(1500*time.Millisecond, rig.Metadata)
		r.Rejoin()
		r.Promptly("a listing", func() error { return r.Current(a, account) })
		cure()
		r.ConvergeWithin(1)
	})
}

// Bug R11, a limit. A follower acknowledges a delivery, or shows it, without the UID that the leader has given it. If the link fails just then, each side
// shows it under a UID of its own, and the join gives it a third.
func TestADeliveryThatIsCrossingAtTheCutGetsTwoNewUIDsAtMost(t *testing.T) {
	rig.Long(t)
	for after, newUIDs := range map[time.Duration]int{rig.FarAway / 4: 1, rig.FarAway * 3 / 4: 2} { // the first is the control: its fact has not arrived
		t.Run(fmt.Sprint("a cut after ", after), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				account := rig.AccountAt(b)
				r.Wire.SetRoundTrip(rig.FarAway)
				time.AfterFunc(after, r.Wire.Cut)
				r.Must(r.Send(a, account, "crossing", 10))
				time.Sleep(rig.Bound)
				for side := range r.Sides {
					r.ReadWhatIsLeft(side, account)
				}
				r.Rejoin()
				r.ConvergeWithin(newUIDs)
			})
		})
	}
}

// Bug Y4, a limit, and the price of the fix of P3. If a side that is apart gives a withdrawn message a second UID when
// a retry brings its body, the join may have to take that back too. One break then renumbers the message twice.
func TestARetryOfHiddenMailCostsOneMoreRenumbering(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "both sides show new mail", func(r *rig.Rig, account string) {
		r.Strand(b, account, func() {})
		r.Part()
		r.ReadWhatIsLeft(a, account)
		r.Must(r.Send(a, account, "stranded", 0))
		r.Must(r.Read(a, account))
		r.Must(r.Send(b, account, "later", 10))
		r.Must(r.Read(b, account))
		r.RejoinAtFullSpeed()
		r.ConvergeWithin(2)
	})
}

// lastNumber returns the number after the last occurrence of a label, or "".
func lastNumber(label, text string) string {
	found := regexp.MustCompile(label+` (\d+)`).FindAllStringSubmatch(text, -1)
	if found == nil {
		return ""
	}
	return found[len(found)-1][1]
}

// Bug H4. A QRESYNC client caches a UID on a, crosses to b while the sides are apart, and stays connected there while they converge.
func TestACacheThatCrossedWhileApartLosesThePeersUID(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"NOOP", "FETCH 1 FLAGS"} {
		rig.AtEachHome(t, next, func(r *rig.Rig, account string) {
			r.Must(r.Send(a, account, "old", 100))
			r.Must(r.Read(a, account))
			r.Settle()
			r.Part()
			r.Must(r.Send(a, account, "on a", 100))
			r.Must(r.Send(b, account, "on b", 100))
			c := rig.RunCommands(r, a, account, "UNSELECT", "ENABLE QRESYNC")
			said := c.Answer("SELECT INBOX") + c.Answer("FETCH * UID")
			validity, stray := lastNumber("UIDVALIDITY", said), lastNumber("UID", said)
			resync := func() string {
				c = rig.RunCommands(r, b, account, "UNSELECT", "ENABLE QRESYNC")
				return c.Answer(fmt.Sprintf("SELECT INBOX (QRESYNC (%s %s))", validity, lastNumber("HIGHESTMODSEQ", said)))
			}
			said += resync()
			r.Rejoin()
			r.Settle()
			time.Sleep(time.Second)

			live := c.Answer(next)
			if said += live; next != "NOOP" && strings.Contains(live, "VANISHED") {
				r.T.Errorf("a FETCH by sequence number got %q", live)
			}
			said += resync()
			var vanished []string
			for line := range strings.Lines(strings.ReplaceAll(said, "(EARLIER) ", "")) {
				for _, uid := range rig.ListedUIDs(line) {
					vanished = append(vanished, fmt.Sprint(uid))
				}
			}
			if !slices.Contains(vanished, stray) {
				r.T.Errorf("the cache still has UID %s after\n%s", stray, said)
			}
		})
	}
}

func TestStatusWarnsBeforeAnOutageUsesUpAFoldersUIDs(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		monitor := status.NewMonitor(r.Sides[a].Node, "")
		warned := func() bool {
			var text strings.Builder
			status.Judge("", [2]status.Side{monitor.Side(false), {Error: "away"}}).Print(&text)
			return strings.Contains(text.String(), "60% of the UIDs")
		}
		r.Wire.Cut()
		time.Sleep(rig.Bound)
		r.Must(r.Send(a, "u0", "one of millions", 100))
		r.Must(r.Read(a, "u0"))
		if warned() {
			t.Error("one message is cause for a warning")
		}
		r.Must(r.Sides[a].Look(t.Context(), "u0", func(account replica.Reader) {
			records := account.(*merge.Account).Ledger
			inbox := records.Folder(mailbox.InboxID)
			inbox.Unagreed = merge.MaxUnagreed * 601 / 1000
			records.PutFolder(inbox)
		}))
		if !warned() {
			t.Error("there is no warning")
		}
		r.Wire.Repair()
		if r.Converge(); warned() {
			t.Error("the warning outlasts the outage")
		}
	})
}

// Bug CY4.
func TestARememberedSortHasPromotedMail(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "SORT", func(r *rig.Rig, account string) {
		const sort = "SORT RETURN (COUNT) (SUBJECT) UTF-8 ALL"
		r.Must(r.Send(a, account, "old", 10))
		c := r.Login(account)
		r.Must(c.Do("SELECT INBOX"))
		for range 9 { // a small folder's order is not remembered
			r.Must(c.Do("COPY 1:* INBOX"))
		}
		r.Settle()
		r.Part()
		r.Must(r.Send(a, account, "one", 10))
		r.Must(c.Do("NOOP"))
		r.Must(c.Do(sort))
		r.Must(r.Send(a, account, "two", 10))
		r.Must(c.Do("NOOP"))
		want := lastNumber("COUNT", c.Ask("SEARCH RETURN (COUNT) ALL"))
		r.Must(r.LoginAt(b, account).Do("SELECT INBOX"))
		r.RejoinAtFullSpeed()
		r.Settle()
		if got := c.Ask(sort); want == "" || lastNumber("COUNT", got) != want {
			r.T.Errorf("of %s messages, SORT gives %q", want, got)
		}
	})
}
