package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/awkward"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

const (
	narrowRate = 10_000_000 / 8
	narrowTrip = 80 * time.Millisecond
)

// letters delivers messages of about a size to side b, and returns their bodies' ids.
func (r *rig) letters(account string, n, size int) (ids []mailbox.ContentID) {
	for i := range n {
		text := fmt.Sprintf("Subject: letter %d\r\nReceived: %s\r\n\r\n%s", i, strings.Repeat("x", 1500), bodytest.Noise(size))
		r.must(deliver(r.t.Context(), r.sides[b].Node, account, text))
		ids = append(ids, bodytest.ID([]byte(text)))
	}
	return ids
}

// unsend leaves side a with all the facts and none of the bodies, as if those had yet to cross a narrow link.
func (r *rig) unsend() {
	r.settle()
	r.stop(a)
	db, err := pebble.Open("/data/meta", &pebble.Options{FS: r.sides[a].disk})
	r.must(err)
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte("b"), UpperBound: []byte("c")})
	r.must(err)
	for it.First(); it.Valid(); it.Next() {
		if len(it.Key()) == 1+len(mailbox.ContentID{}) {
			r.must(db.Delete(it.Key(), pebble.Sync))
		}
	}
	r.must(errors.Join(it.Close(), db.Close()))
	r.wire.limit(narrowRate)
	r.wire.setRoundTrip(narrowTrip)
	r.restart(a, r.sides[a].disk)
	r.settle()
}

// ask returns all that the server says to a command, up to its tagged answer or its hanging up.
func (c *client) ask(command string) string {
	fmt.Fprintf(c, "tag %s\r\n", command)
	var all strings.Builder
	for {
		line, err := c.in.ReadString('\n')
		if all.WriteString(line); err != nil || strings.HasPrefix(line, "tag ") {
			return all.String()
		}
	}
}

// within fails the test if a command fails, or takes longer than limit.
func (r *rig) within(limit time.Duration, c *client, command string) {
	r.t.Helper()
	began := time.Now()
	answer := c.ask(command)
	took := time.Since(began)
	r.t.Logf("%s took %v", command, took)
	if !strings.Contains(answer, "\ntag OK") || took > limit {
		r.t.Errorf("%s took %v, and ended with %q", command, took, answer[max(0, len(answer)-100):])
	}
}

func (r *rig) expectOneLinkAndNoLoss() {
	r.t.Helper()
	if s := r.sides[a].Status(); s.Links != 1 || !s.Linked || s.Losses.Damaged+s.Losses.Lost+s.RepairedBodies > 0 {
		r.t.Errorf("the status is %+v", s)
	}
}

func TestAListingOfMailThatIsOnThePeerIsTheSameAndFetchesNoBody(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.letters("u0", 300, 100) // more than one request holds
		for _, m := range awkward.Messages() {
			if len(m.Data) > 0 && len(m.Data) < 32<<10 {
				r.must(deliver(r.t.Context(), r.sides[b].Node, "u0", string(m.Data)))
			}
		}
		listings := []string{"FETCH 1:* ENVELOPE", "FETCH 1:* (BODY.PEEK[HEADER] RFC822.HEADER)", "FETCH 2 BODY.PEEK[HEADER]<5.9000>",
			"FETCH 1:* (BODY.PEEK[HEADER.FIELDS (Subject From)] BODY.PEEK[HEADER.FIELDS.NOT (Received)])",
			`SEARCH OR OR SUBJECT "letter 29" HEADER Content-Type "multi" OR FROM a SENTSINCE 1-Jan-2020`, "SORT (SUBJECT DATE) UTF-8 ALL", "THREAD REFERENCES UTF-8 ALL"}
		whole := []string{"FETCH 1:100 BODYSTRUCTURE", "SEARCH BODY the", "FETCH 1:100 PREVIEW"}
		want, c := map[string]string{}, r.login("u0")
		for _, command := range append(whole, listings...) {
			want[command] = c.ask(command)
		}
		r.unsend()
		c = r.login("u0")
		same := func(commands []string) {
			for _, command := range commands {
				began := time.Now()
				if got := c.ask(command); got != want[command] || time.Since(began) > 30*narrowTrip {
					t.Errorf("%s took %v, and gave\n%.300s\nnot\n%.300s", command, time.Since(began), got, want[command])
				}
			}
		}
		stored := r.sides[a].Status().Bodies.Bytes
		if same(listings); r.sides[a].Status().Bodies.Bytes > stored {
			t.Error("a listing fetched bodies")
		}
		same(whole)
		r.expectOneLinkAndNoLoss()
	})
}

func TestAHeaderThatIsTooLongToListIsFetchedWithItsBody(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(deliver(r.t.Context(), r.sides[b].Node, "u0", strings.Repeat("Received: by a relay\r\n", 5000)+"Subject: far down\r\n\r\n"))
		r.unsend()
		if got := r.login("u0").ask("FETCH 1 ENVELOPE"); !strings.Contains(got, "far down") {
			t.Errorf("got %q", got)
		}
	})
}

// busyTrip is one round trip, the queue that the window allows, and the answer's own bytes.
const busyTrip = 2 * narrowTrip

func TestOpeningAMailboxBehindABacklogTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	skipIfRacing(t)
	story(t, func(r *rig) {
		r.pair()
		backlog := append(r.letters("other", 8, 1<<20), r.letters("other", 400, 23_000)...)
		backlog = append(backlog, r.letters("u0", 50, 23_000)...)
		r.unsend()
		var catchingUp sync.WaitGroup
		catchingUp.Go(func() { r.sides[a].Gather(r.t.Context(), backlog) })
		for i := range 3 {
			time.Sleep(1300 * time.Millisecond)
			c := r.login("u0")
			r.within(busyTrip, c, fmt.Sprintf("FETCH %d:%d (FLAGS ENVELOPE BODY.PEEK[HEADER])", 41-10*i, 50-10*i))
			r.within(busyTrip, c, fmt.Sprintf("FETCH %d BODY.PEEK[]", 50-10*i))
		}
		catchingUp.Wait()
		r.expectOneLinkAndNoLoss()
	})
}

func TestAHugeBodyOnANarrowLinkHoldsUpNobody(t *testing.T) {
	t.Parallel()
	skipIfRacing(t)
	story(t, func(r *rig) {
		const huge, each = 50 << 20, 23_000
		r.pair()
		backlog := append(r.letters("huge", 1, huge), r.letters("other", 60, 1<<20)...)
		r.letters("medium", 1, 2<<20-8<<10)
		r.letters("u0", 70, each)
		r.unsend()
		var clients sync.WaitGroup
		clients.Go(func() { r.sides[a].Gather(r.t.Context(), backlog) })
		time.Sleep(2 * time.Second) // the backlog has begun on it by now
		crossing := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / narrowRate }
		slow, medium, c := r.login("huge"), r.login("medium"), r.login("u0")
		clients.Go(func() { r.within(crossing(huge)*13/10, slow, "FETCH 1 BODY.PEEK[]") })
		time.Sleep(2 * time.Second)
		clients.Go(func() { r.within(3*crossing(2<<20), medium, "FETCH 1 BODY.PEEK[]") })
		for i := range 3 {
			time.Sleep(300 * time.Millisecond)
			r.within(2*busyTrip, c, "FETCH 1:10 ENVELOPE")
			r.within(2*busyTrip, c, fmt.Sprintf("FETCH %d BODY.PEEK[]", i+1))
		}
		time.Sleep(5 * time.Second)
		r.within(4*busyTrip+3*crossing(60*each), c, "FETCH 11:70 BODY.PEEK[]")
		clients.Wait()
		r.expectOneLinkAndNoLoss()
	})
}

func TestMailThatHasNotArrivedIsNotLostUntilThePeerSaysSo(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(b, "u0", "on its way", 100))
		r.must(r.send(b, "u0", "damaged there", 100))
		r.unsend()
		r.damageBody(b, "u0", "damaged there")
		before, err := r.list(a, "u0")
		r.must(err)

		// mbsync would never ask again for a UID that stood after a refusal.
		r.wire.cut()
		for _, command := range []string{"FETCH 1 BODY.PEEK[]", "FETCH 1:* ENVELOPE"} {
			c := r.login("u0")
			if got := c.ask(command) + c.ask("NOOP"); strings.Contains(got, " FETCH (") || strings.Contains(got, "tag NO") || !strings.Contains(got, "* 1 EXPUNGE") {
				t.Errorf("%s gave %q", command, got)
			}
		}
		if found, err := r.sides[a].Verify(r.t.Context()); err != nil || found.LostBodies > 0 {
			t.Errorf("it found %+v (%v)", found, err)
		}
		r.awaitLosses(a, 0, 0)

		r.wire.repair()
		r.awaitLosses(a, 0, 1, "u0")
		r.settle()
		for side := range r.sides {
			v, err := r.look(side, "u0")
			if err != nil || len(v.messages) != 1 || nameOf(v.messages[0].text) != "on its way" || v.messages[0].UID < before.Next {
				t.Errorf("side %d shows %+v, with error %v", side, v, err)
			}
		}
	})
}
