package replica

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// On a narrow link accounts' messages alone can be most of the traffic, and over half of their bytes repeat. So they are
// compressed while the link carries little: then either it is narrow, or the processors have time to spare.
//
// A short message repeats its account's last few, which serve as its dictionary. Accounts
// share none, or one could guess at another's folders and scripts by the size of what crosses.
//
// A frame's first byte says how it is packed. A plain one begins with a position, whose first byte is 0.
const (
	packedAlone = 1 // with no dictionary
	firstSlot   = 2 // twice the dictionary's number is added, and 1 if that is to be emptied first

	slots          = (256 - firstSlot) / 2
	dictionarySize = 1 << 10

	// The link carries little while it keeps to packRate, in plain bytes a second, but for a burst.
	packRate  = 2 << 20
	packBurst = 1 << 20
)

// packer is one link's.
type packer struct {
	mu    sync.Mutex
	level int64 // fills with what is sent, and drains at packRate
	sent  int64 // by the link, when the level was last worked out
	at    protocol.Moment

	slotOf       map[string]int
	owners       [slots]string
	next         int // to be given out
	dictionaries dictionaries
}

type dictionaries [slots][]byte

func (d *dictionaries) add(slot int, frame []byte) {
	all := append(d[slot], frame[max(0, len(frame)-dictionarySize):]...)
	d[slot] = all[:copy(all, all[max(0, len(all)-dictionarySize):])]
}

// worthwhile reports whether to pack n more bytes, given how many the link has sent in all.
func (p *packer) worthwhile(now protocol.Moment, sent int64, n int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	drained := int64(min(max(0, now-p.at), time.Minute).Seconds() * packRate)
	p.level, p.sent, p.at = min(max(0, p.level+sent-p.sent-drained), 2*packBurst), sent, max(now, p.at)
	if p.level >= packBurst {
		return false
	}
	p.level += int64(n)
	return true
}

// inOrder packs a frame, and passes it to send. The peer must unpack all those in the same order.
func (p *packer) inOrder(account string, frame []byte, send func(...[]byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slot, known := p.slotOf[account]
	kind := firstSlot + 2*slot
	if !known {
		if p.slotOf == nil {
			p.slotOf = map[string]int{}
		}
		slot, p.next = p.next, (p.next+1)%slots
		delete(p.slotOf, p.owners[slot])
		p.slotOf[account], p.owners[slot], p.dictionaries[slot] = slot, account, p.dictionaries[slot][:0]
		kind = firstSlot + 2*slot + 1
	}
	send(pack(byte(kind), frame, p.dictionaries[slot]))
	p.dictionaries.add(slot, frame)
}

// leaving packs a long frame as it has been spelled, when its place on its connection is settled.
// Of one that has crossed before, little is left but its head, and that repeats the last one's.
func (p *packer) leaving(frame, spelled []byte) (packed []byte) {
	if len(spelled) >= dictionarySize {
		return pack(packedAlone, spelled, nil)
	}
	p.inOrder(ownerOf(frame), spelled, func(parts ...[]byte) { packed = parts[0] })
	return packed
}

func pack(kind byte, frame, dictionary []byte) []byte {
	out := bytes.NewBuffer(append(make([]byte, 0, len(frame)), kind))
	_ = flate.StatelessDeflate(out, frame, true, dictionary) // only writing could fail
	return out.Bytes()
}

// unpacker is one connection's.
type unpacker struct {
	dictionaries dictionaries
	inflater     io.ReadCloser
	plain        bytes.Buffer
}

// unpack returns the plain frame, which lasts until the next call.
func (u *unpacker) unpack(frame []byte) ([]byte, error) {
	switch {
	case len(frame) == 0 || frame[0] == 0:
		return frame, nil
	case frame[0] == packedAlone:
		return u.inflate(frame[1:], nil)
	}
	slot := int(frame[0]-firstSlot) / 2
	if frame[0]%2 == 1 {
		u.dictionaries[slot] = nil
	}
	plain, err := u.inflate(frame[1:], u.dictionaries[slot])
	u.dictionaries.add(slot, plain)
	return plain, err
}

func (u *unpacker) inflate(packed, dictionary []byte) ([]byte, error) {
	if u.inflater == nil {
		u.inflater = flate.NewReader(nil)
	}
	if u.plain.Reset(); u.plain.Cap() > packBurst {
		u.plain = bytes.Buffer{}
	}
	_ = u.inflater.(flate.Resetter).Reset(bytes.NewReader(packed), dictionary) // it can't fail
	if n, err := u.plain.ReadFrom(io.LimitReader(u.inflater, peer.MaxRoundsFrame+1)); err != nil || n > peer.MaxRoundsFrame {
		return nil, codec.ErrMalformed
	}
	return u.plain.Bytes(), nil
}
