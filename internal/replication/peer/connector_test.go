package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/wire"
)

func TestLinksAgainAndAgain(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"both dial":                     func(*rig) {},
		"only a can dial":               func(r *rig) { r.opts[1].Dial = dialNowhere },
		"only b can dial":               func(r *rig) { r.opts[0].Dial = dialNowhere },
		"attempts overlap":              func(r *rig) { r.wire.SetDelay(40 * time.Millisecond) },
		"a key has newline":             func(r *rig) { r.opts[0].Keys = keys(testKey + "\r\n") },
		"one side has begun a rotation": func(r *rig) { r.opts[0].Keys = keys("the new key", testKey) },
		"one side has ended a rotation": func(r *rig) { r.opts[0].Keys, r.opts[1].Keys = keys("the new key", testKey), keys("the new key") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			prepare(r)
			for range 3 {
				a, b := r.link()
				a.Close(nil)
				ended(t, b)
			}
		})
	}
}

// countDials counts one side's attempts.
func countDials(r *rig, side int) *atomic.Int32 {
	dials := new(atomic.Int32)
	r.opts[side].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return dials
}

func TestRefusals(t *testing.T) {
	for want, prepare := range map[error]func(*rig){
		ErrWrongKey: func(r *rig) { r.opts[1].Keys = keys("another key") },
		ErrSameSide: func(r *rig) { r.opts[1].Side = mailbox.A },
		ErrSelf:     func(r *rig) { r.opts[0].Address, r.opts[1].Address = r.listens(0), r.listens(1) },
		ErrVersion:  func(r *rig) { r.versions[1] = versions{spoken.newest + 1, spoken.newest + 1} },
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			prepare(r)
			var log bytes.Buffer
			r.opts[0].Log = slog.New(slog.NewTextHandler(&log, nil))
			dials := countDials(r, 0)
			nexts := []<-chan *Link{r.next(0), r.next(1)}
			for _, c := range r.connectors {
				eventually(t, want.Error(), func() bool { return errors.Is(c.LastError(), want) && dials.Load() > 4 })
			}
			for side, c := range r.connectors {
				c.Close()
				if <-nexts[side] != nil {
					t.Errorf("linked although %v", want)
				}
			}
			if n := strings.Count(log.String(), "level=ERROR"); n != 1 {
				t.Errorf("logged the refusal %d times:\n%s", n, &log)
			}
		})
	}
}

func TestALinkSpeaksTheNewestVersionThatBothEndsHave(t *testing.T) {
	r := newRig(t)
	r.versions = [2]versions{{11, 13}, {12, 14}}
	if a, b := r.link(); a.Version != 13 || b.Version != 13 {
		t.Errorf("the ends speak %d and %d", a.Version, b.Version)
	}
}

func TestAPeerFromBeforeTheLastReleaseIsRefused(t *testing.T) {
	r := newRig(t)
	r.versions[1] = versions{oldestVersion - 1, oldestVersion - 1}
	r.next(0)
	r.next(1)
	eventually(t, "it says how to upgrade", func() bool {
		err := r.connectors[0].LastError()
		return errors.Is(err, ErrVersion) && strings.Contains(err.Error(), "upgrade the older side")
	})
}

func TestCopiedCertificateIsUseless(t *testing.T) {
	r := newRig(t)
	r.opts[0].Dial = dialNowhere
	r.next(0)
	genuine, _ := newIdentity(mailbox.B, []string{testKey}, spoken)
	thief, _ := newIdentity(mailbox.B, []string{"a guess"}, spoken)
	thief.config.Certificates[0].Certificate = genuine.config.Certificates[0].Certificate
	var c *tls.Conn
	eventually(t, "a answers", func() bool {
		c, _ = tls.Dial("tcp", r.listens(0), thief.config)
		return c != nil
	})
	defer c.Close()
	label{}.write(conn{tls: c})
	if _, err := c.Read(make([]byte, 1)); err == nil {
		t.Error("a chose the thief's connection")
	}
}

func TestLinksAfterAnOutage(t *testing.T) {
	for name, begin := range map[string]func(*rig){
		"resets":                 func(r *rig) { r.wire.Cut() },
		"connections come stale": func(r *rig) { r.wire.Silence() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			begin(r)
			dials := countDials(r, 0)
			a, b := r.next(0), r.next(1)
			eventually(t, "attempts fail", func() bool { return r.connectors[0].LastError() != nil && dials.Load() > 3 })
			r.wire.Heal()
			r.await(a, b)
			if err := r.connectors[0].LastError(); err != nil {
				t.Errorf("linked, yet: %v", err)
			}
		})
	}
}

// Faults strike at every stage of the handshake. Whatever links come of that,
// a stream only ever hears its twin, and in the end a link stays.
func TestFlapping(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.wire.SetDelay(2 * time.Millisecond)
	var sides sync.WaitGroup
	var living [2]atomic.Pointer[Link]
	for side := range living {
		c := r.connector(side)
		sides.Go(func() {
			for link, err := c.Next(t.Context()); err == nil; link, err = c.Next(t.Context()) {
				if greetsItsTwins(t, link) {
					living[side].Store(link)
				}
			}
		})
	}
	faults := []func(){r.wire.Cut, r.wire.Cut, r.wire.Silence, func() { r.wire.SilenceFrom(wire.Side(rand.N(2))) }}
	for range 60 {
		time.Sleep(rand.N(50 * time.Millisecond))
		faults[rand.N(len(faults))]()
		time.Sleep(rand.N(10 * time.Millisecond))
		r.wire.Heal()
	}
	for side := range living {
		eventually(t, "a link lives", func() bool { l := living[side].Load(); return l != nil && l.Err() == nil })
	}
	for _, c := range r.connectors {
		c.Close()
	}
	sides.Wait()
}

// greetsItsTwins reports whether all streams answered. Each says which it is,
// and of which link: the two ends of Control share a secret.
func greetsItsTwins(t *testing.T, link *Link) bool {
	state := link.Control.conn.tls.ConnectionState()
	secret, _ := state.ExportKeyingMaterial("test", nil, 8)
	for i, s := range link.streams[:paceStream] {
		s.Send(fmt.Append(nil, secret, i))
	}
	for i, s := range link.streams[:paceStream] {
		got, err := s.Receive()
		if err != nil {
			return false
		}
		if want := fmt.Sprint(secret, i); string(got) != want {
			t.Errorf("stream %s heard %s", want, got)
		}
	}
	return true
}

// A dialler that gives up after the choice must not leave the other side waiting for it.
func TestHangingUpEndsTheSearch(t *testing.T) {
	r := newRig(t)
	r.opts[1].Dial = dialNowhere
	r.next(1)
	a, _ := newIdentity(mailbox.A, []string{testKey}, spoken)
	var c *tls.Conn
	eventually(t, "b answers", func() bool {
		c, _ = tls.Dial("tcp", r.listens(1), a.config)
		return c != nil
	})
	abandoned := r.connectors[1].search.Load()
	label{}.write(conn{tls: c})
	c.Close()
	<-abandoned.ctx.Done()
	if err := r.connectors[1].LastError(); errors.Is(err, errIncomplete) {
		t.Errorf("b waited for its timeout: %v", err)
	}
}

func TestNothingLinksUnlessBothWait(t *testing.T) {
	r := newRig(t)
	dials := countDials(r, 0)
	r.connector(1)
	a := r.next(0)
	eventually(t, "a has tried often", func() bool { return dials.Load() > 3 })
	if len(a) > 0 {
		t.Fatal("a linked while b wasn't waiting")
	}
	r.await(a, r.next(1))
}

func TestNextWaitsForTheLivingLink(t *testing.T) {
	r := newRig(t)
	dials := countDials(r, 0)
	a, _ := r.link()
	before := dials.Load()
	ctx, cancel := context.WithTimeout(t.Context(), 2*attemptEvery)
	defer cancel()
	if _, err := r.connectors[0].Next(ctx); err != context.DeadlineExceeded || dials.Load() != before || a.Err() != nil {
		t.Errorf("Next dialled %d times and gave %v; the link has %v", dials.Load()-before, err, a.Err())
	}
	r.connectors[0].Close()
	if _, err := r.connectors[0].Next(t.Context()); err != ErrClosed || a.Err() != ErrClosed {
		t.Errorf("after Close, Next gives %v and the link has %v", err, a.Err())
	}
}

func TestStrangersAreBoundedAndLockNobodyOut(t *testing.T) {
	r := newRig(t)
	r.opts[0].Dial = dialNowhere
	a := r.next(0)
	eventually(t, "a searches", func() bool { return r.connectors[0].search.Load() != nil })
	var strangers []net.Conn
	for range 3 * maxInbound {
		c, err := net.Dial("tcp", r.listens(0))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		strangers = append(strangers, c)
	}
	for _, l := range []*lobby{&r.connectors[0].lobby, &r.connectors[0].search.Load().inbound} {
		l.mu.Lock()
		if len(l.waiting) > maxInbound {
			t.Errorf("a holds %d strangers", len(l.waiting))
		}
		l.mu.Unlock()
	}
	r.await(a, r.next(1))
	for _, c := range strangers {
		c.SetDeadline(time.Now().Add(patience))
		if _, err := io.ReadAll(c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a stranger is still connected")
		}
	}
}

// BenchmarkConnect times the making of a link across a round trip of 80 ms.
func BenchmarkConnect(b *testing.B) {
	r := newRig(b)
	r.wire.SetDelay(40 * time.Millisecond)
	for b.Loop() {
		nextA, nextB := r.next(0), r.next(1)
		linkA, linkB := <-nextA, <-nextB
		linkA.Close(nil)
		linkB.Close(nil)
	}
	b.ReportMetric(float64(r.wire.Bytes())/float64(b.N), "wire-B/op")
}
