package clients

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

var (
	batchFaults = flag.Int("batch-faults", 3, "how many faults TestBatchesAndUIDLs... has")
	batchSize   = flag.Int("batch-size", 20, "how many messages each of its APPENDs has")
)

// appendBatch sends one MULTIAPPEND, of messages whose subjects are name/0, name/1 and so on.
func appendBatch(s *pair.Server, name string) error {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	var messages []byte
	for i := range *batchSize {
		text := letter(fmt.Sprint(name, "/", i))
		messages = fmt.Appendf(messages, " {%d+}\r\n%s", len(text), text)
	}
	if err = c.Login(user, pair.Password); err == nil {
		_, err = c.Do("APPEND INBOX%s", messages)
	}
	return err
}

// pollNewest tells of the subjects and UIDLs of the newest messages, which are those that a fault can renumber.
func pollNewest(s *pair.Server, tell func(subject, uidl string)) {
	conn, err := net.Dial("tcp", s.POP3)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	c := textproto.NewConn(conn)
	ask := func(command string) (lines []string, ok bool) {
		c.PrintfLine("%s", command)
		if line, _ := c.ReadLine(); !strings.HasPrefix(line, "+OK") {
			return nil, false
		} else if strings.HasPrefix(command, "USER") || strings.HasPrefix(command, "PASS") {
			return nil, true
		}
		lines, err := c.ReadDotLines()
		return lines, err == nil
	}
	c.ReadLine()
	ask("USER " + user)
	ask("PASS " + pair.Password)
	listed, _ := ask("UIDL")
	for _, line := range listed[max(0, len(listed)-100):] {
		number, uidl, _ := strings.Cut(line, " ")
		if header, ok := ask("TOP " + number + " 0"); ok {
			tell(subjectOf([]byte(strings.Join(header, "\n"))), uidl)
		}
	}
}

func TestBatchesAndUIDLsHoldThroughCrashesAndPartitions(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: "[pop3]"})
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var confirmed, partner sync.Map // names of batches; each subject's UIDL, and each UIDL's subject
	var appended, polled [2]atomic.Int64
	for i, s := range p.Servers() {
		clients.Go(func() {
			for n := 0; sleep.For(ctx, 5*time.Millisecond); n++ {
				if name := fmt.Sprint(s.Side, "-", n); appendBatch(s, name) == nil {
					confirmed.Store(name, true)
					appended[i].Add(1)
				}
			}
		})
		clients.Go(func() {
			for sleep.For(ctx, 50*time.Millisecond) {
				pollNewest(s, func(subject, uidl string) {
					wasUIDL, _ := partner.LoadOrStore(subject, uidl)
					if wasSubject, _ := partner.LoadOrStore(uidl, subject); wasUIDL != uidl || wasSubject != subject {
						t.Errorf("%s has the UIDL %s. It had %s, and that UIDL was %s's", subject, uidl, wasUIDL, wasSubject)
						stop()
					}
					polled[i].Add(1)
				})
			}
		})
	}
	bothServe := func() {
		for i := range appended {
			batches, messages := appended[i].Load(), polled[i].Load()
			must.Await(t, "work on each side", func() bool { return appended[i].Load() > batches+1 && polled[i].Load() > messages || t.Failed() })
		}
	}
	for fault := range *batchFaults {
		bothServe()
		if fault%3 == 2 {
			pairtest.Part(t, p)
			bothServe()
			p.Wire.Heal()
			continue
		}
		victim := p.Servers()[fault%3]
		time.Sleep(rand.N(100 * time.Millisecond)) // or it would always come just after an APPEND
		victim.Kill()
		must.Succeed(t, victim.Start())
	}
	bothServe()
	stop()
	clients.Wait()

	found := map[string]int{}
	confirmed.Range(func(name, _ any) bool { found[name.(string)] = 0; return true })
	for _, m := range converged(t, p, user)["INBOX"].Mail {
		name, _, _ := strings.Cut(m.Subject, "/")
		found[name]++
	}
	for name, count := range found {
		if count != *batchSize {
			t.Errorf("INBOX has %d messages of the APPEND %s, which had %d", count, name, *batchSize)
		}
	}
	t.Logf("%d APPENDs, of which %d were confirmed; %d UIDLs were checked", len(found), appended[0].Load()+appended[1].Load(), polled[0].Load()+polled[1].Load())
}
