package clients

import (
	"context"
	"errors"
	"fmt"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const groupSize = 5 // messages in one APPEND

// witnesses is what clients on both sides have sent and been told.
type witnesses struct {
	t      *testing.T
	groups atomic.Int64
	rounds [2][3]atomic.Int64 // that have succeeded, by side and kind of client

	added sync.Map // by group: whether its APPEND got OK or NO; absent if it got neither
	said  sync.Map // by question: the first answer
}

// constant checks that a question never gets two answers.
func (w *witnesses) constant(question, answer string) {
	if first, _ := w.said.LoadOrStore(question, answer); first != answer {
		w.t.Errorf("%s was %s, and is %s", question, first, answer)
	}
}

func (w *witnesses) connect(s *pair.Server, work func(*client.IMAP) error) error {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Login(user, pair.Password); err != nil {
		return err
	}
	return work(c)
}

// Subjects begin with what scatters a group over the sorted order.
func subjectIn(group int64, i int) string {
	return fmt.Sprintf("%02d-%d-%d", (group*7+int64(i)*31)%100, group, i)
}

func (w *witnesses) appendGroup(s *pair.Server) error {
	return w.connect(s, func(c *client.IMAP) error {
		group, messages := w.groups.Add(1), ""
		for i := range groupSize {
			messages += fmt.Sprintf(" {%d+}\r\n%s", len(letter(subjectIn(group, i))), letter(subjectIn(group, i)))
		}
		_, err := c.Do("APPEND INBOX%s", messages)
		if refusal, refused := errors.AsType[client.Refusal](err); err == nil || refused && refusal.Kind == "NO" {
			w.added.Store(group, err == nil)
		}
		return err
	})
}

func (w *witnesses) sort(s *pair.Server) error {
	return w.connect(s, func(c *client.IMAP) error {
		_, errExamine := c.Do("EXAMINE INBOX")
		sorted, errSort := c.Do("UID SORT (SUBJECT) UTF-8 ALL")
		fetched, errFetch := c.Do("UID FETCH 1:* (SAVEDATE ENVELOPE)")
		if err := errors.Join(errExamine, errSort, errFetch); err != nil {
			return err
		}
		subjects := map[uint64]string{}
		for _, line := range fetched.Untagged {
			if items := line.Fields.At(0).List; line.Kind == "FETCH" && items.Get("ENVELOPE").List != nil {
				subject := items.Get("ENVELOPE").List.At(1).String()
				subjects[items.Get("UID").Uint()] = subject
				w.constant("the save date of "+subject, items.Get("SAVEDATE").String())
			}
		}
		var order []string
		for _, line := range sorted.Untagged {
			for _, uid := range line.Fields {
				if subject, ok := subjects[uid.Uint()]; ok && line.Kind == "SORT" {
					order = append(order, subject)
				}
			}
		}
		if !slices.IsSorted(order) || len(slices.Compact(slices.Clone(order))) < len(order) {
			w.t.Errorf("side %v sorts so: %v", s.Side, order)
		}
		if len(order) == 0 {
			return errors.New("nothing was sorted")
		}
		return nil
	})
}

// poll reads the newest messages by POP3. Those are the ones that a promotion renumbers.
func (w *witnesses) poll(s *pair.Server) error {
	c, err := textproto.Dial("tcp", s.POP3)
	if err != nil {
		return err
	}
	defer c.Close()
	status := func() {
		if line, failure := c.ReadLine(); err == nil && !strings.HasPrefix(line, "+OK") {
			err = errors.Join(errors.New(line), failure)
		}
	}
	c.PrintfLine("USER %s\r\nPASS %s\r\nUIDL", user, pair.Password)
	for i := 0; i < 4 && err == nil; i++ {
		status()
	}
	var listed, message []string
	if err == nil {
		listed, err = c.ReadDotLines()
	}
	for _, line := range listed[max(0, len(listed)-100):] {
		number, uidl, _ := strings.Cut(line, " ")
		c.PrintfLine("TOP %s 0", number)
		if status(); err != nil {
			break
		}
		if message, err = c.ReadDotLines(); err == nil {
			subject := subjectOf([]byte(strings.Join(message, "\n")))
			w.constant("the UIDL of "+subject, uidl)
			w.constant("the message "+uidl, subject)
		}
	}
	return err
}

func TestMultiappendSortAndPOP3UnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	p, _ := startPOP3(t)
	w := &witnesses{t: t}
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for side, s := range p.Servers() {
		for kind, round := range []func(*pair.Server) error{w.appendGroup, w.sort, w.poll} {
			clients.Go(func() {
				for sleep.For(ctx, 40*time.Millisecond) {
					if round(s) == nil {
						w.rounds[side][kind].Add(1)
					}
				}
			})
		}
	}
	served := func(servers ...*pair.Server) {
		t.Helper()
		for _, s := range servers {
			for kind := range w.rounds[s.Side] {
				rounds := &w.rounds[s.Side][kind]
				before := rounds.Load()
				must.Await(t, "every kind of client to be served", func() bool { return rounds.Load() >= before+3 })
			}
		}
	}
	must.Await(t, "enough mail that sorted orders are remembered", func() bool { return w.rounds[0][0].Load()+w.rounds[1][0].Load() > 600/groupSize })
	for _, s := range p.Servers() {
		s.Kill()
		served(p.Servers()[s.Side.Other()])
		must.Succeed(t, s.Start())
		served(p.A, p.B)
	}
	pairtest.Part(t, p)
	served(p.A, p.B)
	p.Wire.Heal()
	must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
	served(p.A, p.B)
	stop()
	clients.Wait()

	copies := map[string]int{}
	for _, m := range converged(t, p, user)["INBOX"].Mail {
		copies[m.Subject]++
	}
	for group := range w.groups.Load() {
		want := min(1, copies[subjectIn(group+1, 0)])
		if added, answered := w.added.Load(group + 1); answered && added != (want == 1) {
			t.Errorf("group %d: OK is %v, and it has %d", group+1, added, want)
		}
		for i := range groupSize {
			if subject := subjectIn(group+1, i); copies[subject] != want {
				t.Errorf("there are %d of %s, not %d", copies[subject], subject, want)
			}
		}
	}
}
