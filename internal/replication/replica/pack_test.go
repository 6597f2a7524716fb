package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
)

func noise(seed byte, n int) []byte {
	frame := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(frame[1:])
	return frame
}

// packedSize sends a frame in order, and checks what comes out.
func packedSize(t *testing.T, p *packer, u *unpacker, account string, frame []byte) (size int) {
	p.inOrder(account, frame, func(parts ...[]byte) {
		packed := slices.Concat(parts...)
		if size = len(packed); !bytes.Equal(must.Get(u.unpack(packed))(t), frame) {
			t.Fatalf("a frame of %s has changed", account)
		}
	})
	return size
}

func TestPackedFramesArriveUnchangedAmongMoreAccountsThanSlots(t *testing.T) {
	p, u, r := new(packer), new(unpacker), rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		frame := slices.Concat(noise(byte(r.IntN(4)), 1+r.IntN(dictionarySize)), noise(byte(r.IntN(256)), 1+r.IntN(dictionarySize/2)))
		packedSize(t, p, u, fmt.Sprint(r.IntN(1+r.IntN(2*slots))), frame)
		for _, between := range [][]byte{frame, pack(packedAlone, frame, nil)} {
			if !bytes.Equal(must.Get(u.unpack(between))(t), frame) {
				t.Fatal("a frame with no dictionary has changed")
			}
		}
	}
}

func TestAFrameShrinksOnlyByWhatItsOwnAccountHasSent(t *testing.T) {
	p, u, secret := new(packer), new(unpacker), noise(1, 200)
	whole := packedSize(t, p, u, "ann", secret)
	if again := packedSize(t, p, u, "ann", secret); again > whole/4 {
		t.Errorf("sent again, it took %d bytes of %d", again, whole)
	}
	for i := range 2 * slots {
		if guess := packedSize(t, p, u, fmt.Sprint("mallory", i), secret); guess != whole {
			t.Fatalf("another account's guess took %d bytes, and not %d", guess, whole)
		}
	}
}

func TestABusyLinkIsNotPackedUntilItCalmsDown(t *testing.T) {
	var p packer
	var now time.Duration
	var sent int64
	packsAt := func(rate int64) (packs bool) {
		for range 100 {
			now, sent = now+10*time.Millisecond, sent+rate/100
			packs = p.worthwhile(now, sent, 100)
		}
		return packs
	}
	if !packsAt(256<<10) || packsAt(100<<20) || !packsAt(256<<10) {
		t.Error("it should pack within a second of the link's being narrow, and only then")
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(pack(packedAlone, noise(1, 100), nil), pack(firstSlot+1, noise(1, 100), nil))
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		var u unpacker
		_, _ = u.unpack(first)
		_, _ = u.unpack(second)
	})
}

func BenchmarkPack(b *testing.B) {
	p, u, frame := new(packer), new(unpacker), noise(1, 150)
	for i := 0; b.Loop(); i++ {
		frame[1+i%149]++
		p.inOrder("ann", frame, func(parts ...[]byte) { _, _ = u.unpack(parts[0]) })
	}
}

// Bug TA3.
func TestAFrameThatHasCrossedBeforeDoesNotRepeatItsHead(t *testing.T) {
	p, u, head := new(packer), new(unpacker), noise(1, 100)
	for i := range byte(10) {
		frame := noise(i, 2*dictionarySize)
		spelled := slices.Concat(head, frame[:10])
		packed := p.leaving(frame, spelled)
		if !bytes.Equal(must.Get(u.unpack(packed))(t), spelled) || i > 0 && len(packed) > len(head)/2 {
			t.Fatalf("frame %d has changed, or takes %d bytes", i, len(packed))
		}
		if !bytes.Equal(must.Get(u.unpack(p.leaving(frame, frame)))(t), frame) {
			t.Fatal("a new frame between them has changed")
		}
	}
}
