package peer

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/wire"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	a, b := newRig(t).link()
	noise := make([]byte, 5*maxPooled)
	rand.NewChaCha8([32]byte{}).Read(noise)
	frames := [][]byte{{}, noise, noise[:maxPooled], noise[:maxPooled+1]}
	for i := range 500 {
		frames = append(frames, noise[i:][:rand.N(1<<rand.N(17))])
	}
	go func() {
		for i, frame := range frames {
			if i%2 == 0 {
				a.Rounds.Send(frame)
			} else {
				a.Rounds.Send(frame[:len(frame)/2], frame[len(frame)/2:])
			}
		}
	}()
	for i, want := range frames {
		got, err := b.Rounds.Receive()
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("frame %d of %d bytes came as %d bytes, %v", i, len(want), len(got), err)
		}
		b.Rounds.Recycle(got)
	}
	if _, received := b.Bytes(); received < int64(length(frames)) {
		t.Errorf("counted %d of %d bytes", received, length(frames))
	}
}

func TestAServedStreamLosesNoFrameAsItsReadersChange(t *testing.T) {
	a, b := newRig(t).link()
	const frames = 200
	for i := range frames {
		a.Control.Send([]byte{byte(i)})
	}
	enough := errors.New("enough")
	for next := 0; next < frames; {
		expect(t, b.Control, []byte{byte(next)})
		next++
		err := b.Control.Serve(func(frame []byte) error {
			if !bytes.Equal(frame, []byte{byte(next)}) {
				t.Errorf("got %v in place of %d", frame, next)
			}
			if next++; next%10 == 0 {
				return enough
			}
			return nil
		})
		if err != enough {
			t.Fatal(err)
		}
	}
	a.Control.Send([]byte{0})
	err := b.Control.Serve(func([]byte) error {
		b.Close(enough)
		return nil
	})
	if !errors.Is(err, enough) {
		t.Errorf("the link's end gave %v", err)
	}
}

func TestAQueueSendsLongFramesWholeAndTheLowestRankFirst(t *testing.T) {
	r := newRig(t)
	a, b := r.link()
	r.wire.Silence()
	long := make([]byte, 100*minPiece+1)
	rand.NewChaCha8([32]byte{}).Read(long)
	a.Long.Send(0, long)
	for _, rank := range []int{3, 1, 2} {
		a.Long.Send(rank, long[:rank*minPiece/2])
	}
	if n := a.Flying(Awaited); n > firstLimit {
		t.Errorf("%d bytes were sent before any had arrived", n)
	}
	r.wire.Heal()
	for _, want := range [][]byte{long, long[:minPiece/2], long[:minPiece], long[:3*minPiece/2]} {
		expect(t, b.Long.Stream, want)
	}
}

func TestBackPressureIsNotSilenceAndSparesControl(t *testing.T) {
	t.Parallel()
	const silence = time.Second
	r := newRig(t)
	r.setSilence(silence)
	a, b := r.link()
	body := make([]byte, 1<<20)
	sent := 0
	var full atomic.Bool
	for ; ; sent++ {
		admitted := make(chan error, 1)
		go func() {
			pass, err := a.Admit(Place{Class: Bodies}, len(body))
			if admitted <- err; err == nil && !full.Load() {
				pass.Send(a.Bulk[0], body)
			}
		}()
		select {
		case err := <-admitted:
			if err != nil || sent > 500 {
				t.Fatalf("after %d MiB that nobody read: %v", sent, err)
			}
			continue
		case <-time.After(2 * silence):
			full.Store(true)
		}
		break
	}
	a.Control.Send([]byte("heartbeat"))
	expect(t, b.Control, []byte("heartbeat"))
	a.Bulk[0].Send([]byte("last"))
	for range sent {
		expect(t, b.Bulk[0], body)
	}
	expect(t, b.Bulk[0], []byte("last"))
}

// shortSilence is far less than a test's patience, but outlasts a stall of the machine while the link is made.
const shortSilence = 5 * time.Second

func TestSilenceInOneDirectionEndsTheLink(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setSilence(shortSilence)
	a, b := r.link()
	r.wire.SilenceFrom(wire.A)
	ended(t, a, b)
	if !errors.Is(b.Err(), ErrSilent) {
		t.Errorf("b's link ended with %v", b.Err())
	}
}

func TestOneSilentStreamEndsTheLink(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setSilence(shortSilence)
	a, b := r.link()
	stuck := &a.Bulk[2].conn.socket.mu
	stuck.Lock()
	defer stuck.Unlock()
	ended(t, b)
	if !errors.Is(b.Err(), ErrSilent) {
		t.Errorf("b's link ended with %v", b.Err())
	}
}

func TestOneBrokenStreamEndsTheLink(t *testing.T) {
	a, b := newRig(t).link()
	a.Urgent.conn.socket.Close()
	ended(t, a, b)
	if _, err := b.Control.Receive(); err == nil || err != b.Err() {
		t.Errorf("Receive gives %v, and the link has %v", err, b.Err())
	}
	if _, err := b.Admit(Place{}, 1); err != b.Err() {
		t.Errorf("Admit gives %v, and the link has %v", err, b.Err())
	}
}

func TestAFalseReportEndsTheLink(t *testing.T) {
	tooMuch := make([]int64, paceStream)
	tooMuch[roundsStream] = 1 << 20
	for _, taken := range [][]int64{tooMuch, {0}} {
		a, b := newRig(t).link()
		a.sendNote(note{taken: taken})
		if ended(t, b); !errors.Is(b.Err(), errBadReport) {
			t.Errorf("after a report of %v, the link ended with %v", taken, b.Err())
		}
	}
}

func TestFrameOverTheLimitEndsTheLink(t *testing.T) {
	a, b := newRig(t).link()
	a.Control.Send(make([]byte, MaxFrame+1))
	ended(t, a, b)
}

func TestGoodbyeArrivesAfterTheLastFrames(t *testing.T) {
	a, b := newRig(t).link()
	for i := range 100 {
		a.Control.Send(fmt.Append(nil, i))
	}
	go a.Goodbye(patience)
	for i := range 100 {
		expect(t, b.Control, fmt.Append(nil, i))
	}
	ended(t, a, b)
	if !errors.Is(b.Err(), ErrGoodbye) {
		t.Errorf("b's link ended with %v", b.Err())
	}
}

func TestGoodbyeGivesUp(t *testing.T) {
	r := newRig(t)
	a, _ := r.link()
	r.wire.Silence()
	a.Goodbye(time.Millisecond)
	if a.Err() != ErrClosed {
		t.Errorf("the link has %v", a.Err())
	}
}

// BenchmarkBulk sends bodies over all bulk streams, through the lab's wire.
func BenchmarkBulk(b *testing.B) {
	from, to := newRig(b).link()
	body := make([]byte, 32<<10)
	b.SetBytes(int64(len(body)) * BulkStreams)
	b.ResetTimer()
	var wg sync.WaitGroup
	for i := range BulkStreams {
		wg.Go(func() {
			for range b.N {
				pass, _ := from.Admit(Place{Class: Bodies}, len(body))
				pass.Send(from.Bulk[i], body)
			}
		})
		wg.Go(func() {
			for range b.N {
				frame, _ := to.Bulk[i].Receive()
				to.Bulk[i].Recycle(frame)
			}
		})
	}
	wg.Wait()
}

// BenchmarkIdle reports what each side of a link costs while it only keeps alive.
func BenchmarkIdle(b *testing.B) {
	r := newRig(b)
	r.setSilence(defaultSilence)
	r.opts[0].Address, r.opts[1].Address = r.listens(1), r.listens(0)
	link, _ := r.link()
	cost := func() (cpu, sent float64) {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		n, _ := link.Bytes()
		return float64(usage.Utime.Nano() + usage.Stime.Nano()), float64(n)
	}
	cpuBefore, sentBefore := cost()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	cpu, sent := cost()
	b.ReportMetric(100*(cpu-cpuBefore)/2/float64(b.Elapsed()), "%core")
	b.ReportMetric((sent-sentBefore)/b.Elapsed().Seconds(), "sent-B/s")
}

func TestAQueueDropsFramesThatHaveBecomeVoid(t *testing.T) {
	r := newRig(t)
	a, b := r.link()
	r.wire.Silence()
	long, void := make([]byte, 2*firstLimit), new(atomic.Bool)
	a.Backlog.Send(0, long)
	a.Backlog.Add(void, 0, []byte("void"))
	a.Backlog.Add(new(atomic.Bool), 0, []byte("still due"))
	a.Backlog.Flush()
	void.Store(true)
	r.wire.Heal()
	expect(t, b.Backlog.Stream, long)
	expect(t, b.Backlog.Stream, []byte("still due"))
}
