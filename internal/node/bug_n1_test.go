package node_test

// After a split brain, a message's keywords crossed in its fact, again in the follower's report, and again in the leader's verdict.

import (
	"encoding/base32"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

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

func (r *rig) addFlags(side int, account string, folder mailbox.Ref, uid mailbox.UID, flags ...string) {
	r.t.Helper()
	h := r.sides[side].Open(account)
	defer h.Close()
	_, err := h.Store(r.t.Context(), folder, []mailbox.UID{uid}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: flags})
	r.must(err)
}

// showKeywordsApart cuts the link, and has each side show new mail that is full of keywords.
func (r *rig) showKeywordsApart(account string, messages int) {
	r.part()
	for side := range r.sides {
		for i := range messages {
			r.must(r.send(side, account, fmt.Sprint(side, " kept ", i), 10))
		}
		v, err := r.list(side, account)
		r.must(err)
		for i, m := range v.messages[len(v.messages)-messages:] {
			r.addFlags(side, account, v.Ref, m.UID, keywordSet(i)...)
		}
		r.must(r.read(side, account))
	}
}

// promotesInTime heals the partition with a narrow link.
func (r *rig) promotesInTime(account string, rate int) {
	r.t.Helper()
	r.wire.limit(rate)
	began := time.Now()
	r.rejoin()
	r.keepsTheLink(func() {
		for !(r.sides[a].Status().CaughtUp && r.sides[b].Status().CaughtUp) && time.Since(began) < 5*time.Minute {
			time.Sleep(time.Second)
		}
	})
	if took := time.Since(began); took > time.Minute {
		r.t.Errorf("the sides took %v to agree", took)
	}
	r.wire.limit(0)
	r.convergeWithin(1)
	v, err := r.list(a, account)
	r.must(err)
	full := 0
	for _, m := range v.messages {
		if len(m.Flags) >= 60 {
			full++
		}
	}
	if full < 2*keywordMessages {
		r.t.Errorf("only %d messages have all their keywords", full)
	}
}

func TestBugN1AnAccountFullOfKeywordsIsPromotedInTime(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "the facts take 30 s", func(r *rig, account string) {
		r.showKeywordsApart(account, keywordMessages)
		r.promotesInTime(account, 80<<10)
	})
}

// The entries of a report then differ from the leader's facts, and those of a verdict from what the follower had.
func TestBugN1KeywordsThatTheSidesHaveChangedApartAreAllKept(t *testing.T) {
	t.Parallel()
	atEachHome(t, "on both sides", func(r *rig, account string) {
		r.showKeywordsApart(account, 8)
		r.rejoin()
		r.settle()
		r.part()
		for side := range r.sides {
			v, err := r.look(side, account)
			r.must(err)
			for _, m := range v.messages {
				r.addFlags(side, account, v.Ref, m.UID, fmt.Sprint("$Side", side))
			}
			r.must(r.mark(side, account, fmt.Sprint(side, " kept 0"), mailbox.Deleted))
		}
		before, err := r.look(a, account)
		r.must(err)
		r.rejoin()
		r.convergeWithin(1)
		after, err := r.look(b, account)
		r.must(err)
		if after.Validity != before.Validity || len(after.messages) != len(before.messages)-1 {
			r.t.Fatalf("%+v became %+v", before.Status, after.Status)
		}
		for _, m := range after.messages {
			i := slices.IndexFunc(before.messages, func(old shown) bool { return old.UID == m.UID })
			if i < 0 || !slices.Equal(m.Flags, slices.Sorted(slices.Values(slices.Concat(before.messages[i].Flags, []string{"$Side1"})))) {
				r.t.Errorf("%q has a new UID, or the wrong flags", nameOf(m.text))
			}
		}
	})
}

// Each line of the log still crosses with all of its message's keywords.
func TestBugN1KeywordsCrossOnceHoweverOftenTheirMessageHasChanged(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	skipIfRacing(t)
	story(t, func(r *rig) {
		stock(r)
		r.showKeywordsApart(accountAt(a), keywordMessages)
		r.promotesInTime(accountAt(a), 32<<10) // once would take 38 s
	})
}
