package catchup_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// within fails the test if a command fails, or takes longer than limit.
func within(r *rig.Rig, limit time.Duration, c *rig.Client, command string) {
	r.T.Helper()
	began := time.Now()
	answer := c.Ask(command)
	took := time.Since(began)
	r.T.Logf("%s took %v", command, took)
	if !strings.Contains(answer, "\ntag OK") || took > limit {
		r.T.Errorf("%s took %v, and ended with %q", command, took, answer[max(0, len(answer)-100):])
	}
}

func expectOneLinkAndNoLoss(r *rig.Rig) {
	r.T.Helper()
	if s := r.Sides[a].Status(); s.Links != 1 || !s.Linked || s.Losses.Damaged+s.Losses.Lost+s.RepairedBodies > 0 {
		r.T.Errorf("the status is %+v", s)
	}
}

func TestAListingOfMailThatIsOnThePeerIsTheSameAndFetchesNoBody(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Letters("u0", 300, 100) // more than one request holds
		for _, m := range awkward.Messages() {
			if len(m.Data) > 0 && len(m.Data) < 32<<10 {
				r.Must(rig.Deliver(r.T.Context(), r.Sides[b].Node, "u0", string(m.Data)))
			}
		}
		listings := []string{"FETCH 1:* ENVELOPE", "FETCH 1:* (BODY.PEEK[HEADER] RFC822.HEADER)", "FETCH 2 BODY.PEEK[HEADER]<5.9000>",
			"FETCH 1:* (BODY.PEEK[HEADER.FIELDS (Subject From)] BODY.PEEK[HEADER.FIELDS.NOT (Received)])",
			`SEARCH OR OR SUBJECT "letter 29" HEADER Content-Type "multi" OR FROM a SENTSINCE 1-Jan-2020`, "SORT (SUBJECT DATE) UTF-8 ALL", "THREAD REFERENCES UTF-8 ALL"}
		whole := []string{"FETCH 1:100 BODYSTRUCTURE", "SEARCH BODY the", "FETCH 1:100 PREVIEW"}
		want, c := map[string]string{}, r.Login("u0")
		for _, command := range append(whole, listings...) {
			want[command] = c.Ask(command)
		}
		r.Unsend()
		c = r.Login("u0")
		same := func(commands []string) {
			for _, command := range commands {
				began := time.Now()
				if got := c.Ask(command); got != want[command] || time.Since(began) > 30*rig.NarrowTrip {
					t.Errorf("%s took %v, and gave\n%.300s\nnot\n%.300s", command, time.Since(began), got, want[command])
				}
			}
		}
		stored := r.Sides[a].Status().Bodies.Bytes
		if same(listings); r.Sides[a].Status().Bodies.Bytes > stored {
			t.Error("a listing fetched bodies")
		}
		same(whole)
		expectOneLinkAndNoLoss(r)
	})
}

func TestAHeaderThatIsTooLongToListIsFetchedWithItsBody(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(rig.Deliver(r.T.Context(), r.Sides[b].Node, "u0", strings.Repeat("Received: by a relay\r\n", 5000)+"Subject: far down\r\n\r\n"))
		r.Unsend()
		if got := r.Login("u0").Ask("FETCH 1 ENVELOPE"); !strings.Contains(got, "far down") {
			t.Errorf("got %q", got)
		}
	})
}

// busyTrip is one round trip, the queue that the window allows, and the answer's own bytes.
const busyTrip = 2 * rig.NarrowTrip

func TestOpeningAMailboxBehindABacklogTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		backlog := append(r.Letters("other", 8, 1<<20), r.Letters("other", 400, 23_000)...)
		backlog = append(backlog, r.Letters("u0", 50, 23_000)...)
		r.Unsend()
		var catchingUp sync.WaitGroup
		catchingUp.Go(func() { r.Sides[a].Gather(r.T.Context(), backlog) })
		for i := range 3 {
			time.Sleep(1300 * time.Millisecond)
			c := r.Login("u0")
			within(r, busyTrip, c, fmt.Sprintf("FETCH %d:%d (FLAGS ENVELOPE BODY.PEEK[HEADER])", 41-10*i, 50-10*i))
			within(r, busyTrip, c, fmt.Sprintf("FETCH %d BODY.PEEK[]", 50-10*i))
		}
		catchingUp.Wait()
		expectOneLinkAndNoLoss(r)
	})
}

func TestAHugeBodyOnANarrowLinkHoldsUpNobody(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		const huge, each = 50 << 20, 23_000
		r.Pair()
		backlog := append(r.Letters("huge", 1, huge), r.Letters("other", 60, 1<<20)...)
		r.Letters("medium", 1, 2<<20-8<<10)
		r.Letters("u0", 70, each)
		r.Unsend()
		var clients sync.WaitGroup
		clients.Go(func() { r.Sides[a].Gather(r.T.Context(), backlog) })
		time.Sleep(2 * time.Second) // the backlog has begun on it by now
		crossing := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / rig.NarrowRate }
		slow, medium, c := r.Login("huge"), r.Login("medium"), r.Login("u0")
		clients.Go(func() { within(r, crossing(huge)*13/10, slow, "FETCH 1 BODY.PEEK[]") })
		time.Sleep(2 * time.Second)
		clients.Go(func() { within(r, 3*crossing(2<<20), medium, "FETCH 1 BODY.PEEK[]") })
		for i := range 3 {
			time.Sleep(300 * time.Millisecond)
			within(r, 2*busyTrip, c, "FETCH 1:10 ENVELOPE")
			within(r, 2*busyTrip, c, fmt.Sprintf("FETCH %d BODY.PEEK[]", i+1))
		}
		time.Sleep(5 * time.Second)
		within(r, 4*busyTrip+3*crossing(60*each), c, "FETCH 11:70 BODY.PEEK[]")
		clients.Wait()
		expectOneLinkAndNoLoss(r)
	})
}

func TestMailThatHasNotArrivedIsNotLostUntilThePeerSaysSo(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(b, "u0", "on its way", 100))
		r.Must(r.Send(b, "u0", "damaged there", 100))
		r.Unsend()
		r.DamageBody(b, "u0", "damaged there")
		before, err := r.List(a, "u0")
		r.Must(err)

		// mbsync would never ask again for a UID that stood after a refusal.
		r.Wire.Cut()
		for _, command := range []string{"FETCH 1 BODY.PEEK[]", "FETCH 1:* ENVELOPE"} {
			c := r.Login("u0")
			if got := c.Ask(command) + c.Ask("NOOP"); strings.Contains(got, " FETCH (") || strings.Contains(got, "tag NO") || !strings.Contains(got, "* 1 EXPUNGE") {
				t.Errorf("%s gave %q", command, got)
			}
		}
		if found, err := r.Sides[a].Verify(r.T.Context()); err != nil || found.LostBodies > 0 {
			t.Errorf("it found %+v (%v)", found, err)
		}
		r.AwaitLosses(a, 0, 0)

		r.Wire.Repair()
		r.AwaitLosses(a, 0, 1, "u0")
		r.Settle()
		for side := range r.Sides {
			v, err := r.Look(side, "u0")
			if err != nil || len(v.Listed) != 1 || rig.NameOf(v.Listed[0].Text) != "on its way" || v.Listed[0].UID < before.Next {
				t.Errorf("side %d shows %+v, with error %v", side, v, err)
			}
		}
	})
}
