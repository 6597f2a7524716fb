package iosched

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func seeking(t *testing.T) *Disk {
	t.Setenv(Override, "true")
	d := New()
	d.Open("", false)
	return d
}

// slowPiece is a piece of a disk that takes 7 ms.
func slowPiece(from, to int) (int, error) {
	time.Sleep(7 * time.Millisecond)
	return to - from, nil
}

func TestAStretchIsReadWholeAndEndsWithItsFile(t *testing.T) {
	d, file := seeking(t), make([]byte, 5*Piece+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	for _, length := range []int{1, Piece, len(file) - 3, len(file) + 3*Piece} {
		got := make([]byte, length)
		n, err := d.ReadAt(bytes.NewReader(file), got, Place{Offset: 3})
		if want := file[3:min(len(file), 3+length)]; !bytes.Equal(got[:n], want) || (err == io.EOF) != (length > len(want)) {
			t.Errorf("a read of %d gave %d bytes and %v", length, n, err)
		}
	}
}

func TestNothingAfterAFailedPieceCounts(t *testing.T) {
	bad := errors.New("a bad sector")
	n, err := seeking(t).Do(Place{}, 9*Piece, func(from, to int) (int, error) {
		if from == 2*Piece {
			return 5, bad
		}
		return to - from, nil
	})
	if n != 2*Piece+5 || err != bad {
		t.Errorf("got %d bytes and %v", n, err)
	}
}

func TestTurnsDoNotMixAndFollowTheFile(t *testing.T) {
	d := seeking(t)
	synctest.Test(t, func(t *testing.T) {
		d.served = make(chan struct{}, 1) // of this bubble
		var mu sync.Mutex
		var order []Place
		var underWay atomic.Int32
		var all sync.WaitGroup
		for _, at := range []Place{{1, 100}, {2, 0}, {1, 300}, {1, 0}, {1, 200}} {
			all.Go(func() {
				_, _ = d.Do(at, 4*Piece, func(from, to int) (int, error) {
					if underWay.Add(1) > piecesAtOnce {
						t.Error("a client would wait for more than two pieces")
					}
					defer underWay.Add(-1)
					mu.Lock()
					order = append(order, at)
					mu.Unlock()
					return slowPiece(from, to)
				})
			})
			synctest.Wait()
		}
		all.Wait()
		if got, want := slices.Compact(order), []Place{{1, 100}, {1, 200}, {1, 300}, {2, 0}, {1, 0}}; !slices.Equal(got, want) {
			t.Errorf("the turns were %v, want %v", got, want)
		}
	})
}

func TestClientsGoFirstButStarveNothing(t *testing.T) {
	d := seeking(t)
	synctest.Test(t, func(t *testing.T) {
		d.served = make(chan struct{}, 1)
		var pieces atomic.Int32
		done, over := d.Client(), make(chan struct{})
		go func() {
			defer close(over)
			_, _ = d.Do(Place{}, Stretch, func(from, to int) (int, error) {
				pieces.Add(1)
				return slowPiece(from, to)
			})
		}()
		if time.Sleep(longestHold - glance); pieces.Load() != 0 {
			t.Error("background work went ahead of a client")
		}
		if time.Sleep(longestHold); pieces.Load() != fewestPieces {
			t.Errorf("beside a client that never ends there were %d pieces, want %d", pieces.Load(), fewestPieces)
		}
		done()
		<-over
	})
}

func TestADiskThatReadsFastStopsTakingTurns(t *testing.T) {
	for name, took := range map[string]time.Duration{"fast": time.Millisecond, "slow": 7 * time.Millisecond} {
		d := seeking(t)
		d.certain.Store(false)
		synctest.Test(t, func(t *testing.T) {
			for range fastProof {
				_, _ = d.ReadAt(sleeper(took), make([]byte, Stretch/8), Place{})
			}
		})
		if d.Seeks() != (name == "slow") {
			t.Errorf("a %s disk: Seeks is %v", name, d.Seeks())
		}
	}
}

type sleeper time.Duration

func (s sleeper) ReadAt(p []byte, _ int64) (int, error) {
	time.Sleep(time.Duration(s))
	return len(p), nil
}
