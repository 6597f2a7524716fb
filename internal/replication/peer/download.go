package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
)

// A download is a call whose answer comes in parts, with no round trip between them. Its request and its parts are backlog: they
// cross in pieces, as the link's window admits them, and other calls go between those. The caller says how much it has room for.

// maxDownloads is how many a side has under way. More wait their turn.
const maxDownloads = 1024

// Download describes one.
type Download struct {
	Request []byte
	Class   Class
	Room    int // the peer sends no further part while so many bytes wait for Take
	// Take is given the parts in order, and may keep them. An error ends the download.
	Take func(part []byte) error
}

// downloadHead is what comes before the request: the class, and the room.
const downloadHead = 1 + 4

// inbox has the parts that have come, and have yet to be taken.
type inbox struct {
	arrived chan struct{}

	mu      sync.Mutex
	partial []byte
	parts   [][]byte
	room    int // what is left of it
}

// add reports false if the peer has overrun the room.
func (in *inbox) add(piece []byte, ends bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.room <= 0 || len(in.partial)+len(piece) > MaxFrame {
		return false
	}
	in.partial = append(in.partial, piece...)
	if ends {
		in.parts, in.room, in.partial = append(in.parts, in.partial), in.room-partCost(in.partial), nil
		nudge(in.arrived)
	}
	return true
}

func (in *inbox) next() (part []byte, ok bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.parts) == 0 {
		return nil, false
	}
	part, in.parts[0], in.parts = in.parts[0], nil, in.parts[1:]
	in.room += partCost(part)
	return part, true
}

// partCost makes no part free.
func partCost(part []byte) int { return len(part) + 32 }

// Download returns nil once it has taken all the parts that the peer's Answerer has sent with PartSender.
func (c *Calls) Download(ctx context.Context, d Download) error {
	select {
	case c.downloadSlots <- struct{}{}:
		defer func() { <-c.downloadSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	id, answered := c.expect()
	defer c.take(id)
	in := &inbox{arrived: make(chan struct{}, 1), room: d.Room}
	c.inboxes.Store(id, in)
	defer c.inboxes.Delete(id)

	request := append(binary.BigEndian.AppendUint32([]byte{byte(d.Class)}, uint32(d.Room)), d.Request...)
	err := c.sendPaced(ctx, d.Class, callDownload, id, request)
	for ended := false; err == nil && !ended; {
		var failure error
		select {
		case <-in.arrived:
		case frame := <-answered:
			_, failure = outcome(frame)
			ended = true
		case <-ctx.Done():
			err = ctx.Err()
		case <-c.stream.link.Done():
			return c.stream.link.Err()
		}
		if err == nil {
			err = c.takeParts(id, in, d.Take)
		}
		if err == nil && failure != nil {
			return failure
		}
	}
	if err != nil {
		c.send(callCancel, id, nil)
	}
	return err
}

func (c *Calls) takeParts(id uint64, in *inbox, take func([]byte) error) error {
	for part, ok := in.next(); ok; part, ok = in.next() {
		c.send(callRoom, id, binary.BigEndian.AppendUint32(nil, uint32(partCost(part))))
		if err := take(part); err != nil {
			return err
		}
	}
	return nil
}

// sendPaced marks all its pieces but the last with callGoesOn.
func (c *Calls) sendPaced(ctx context.Context, class Class, kind byte, id uint64, rest []byte) error {
	if len(rest) > MaxFrame {
		return errTooLong(uint64(len(rest)), MaxFrame)
	}
	for link := c.stream.link; ; {
		piece, mark := rest, kind
		if size := link.window.pieceOf(class); len(rest) > size {
			piece, mark = rest[:size], kind|callGoesOn
		}
		pass, err := link.Admit(Place{Class: class, Recall: ctx.Done()}, callHead+len(piece))
		if errors.Is(err, ErrRecalled) {
			return ctx.Err()
		} else if err != nil {
			return err
		}
		pass.Send(c.stream, binary.BigEndian.AppendUint64([]byte{mark}, id), piece)
		if rest = rest[len(piece):]; len(rest) == 0 {
			return ctx.Err()
		}
	}
}

// upload is the answering end of a download.
type upload struct {
	calls *Calls
	id    uint64
	class Class
	freed chan struct{}

	mu   sync.Mutex
	room int64
}

type uploadKey struct{}

// PartSender tells an Answerer how to send the parts of its answer, one at a time. It is nil unless the peer has asked for a Download.
func PartSender(ctx context.Context) func(part []byte) error {
	u, _ := ctx.Value(uploadKey{}).(*upload)
	if u == nil {
		return nil
	}
	return func(part []byte) error { return u.send(ctx, part) }
}

func (u *upload) addRoom(n int) (room int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.room += int64(n)
	return u.room
}

func (u *upload) send(ctx context.Context, part []byte) error {
	for u.addRoom(0) <= 0 {
		select {
		case <-u.freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	u.addRoom(-partCost(part))
	return u.calls.sendPaced(ctx, u.class, callPart, u.id, part)
}

// downloads is Serve's share of them.
type downloads struct {
	calls    *Calls
	requests map[uint64][]byte // those that have yet to end
	uploads  sync.Map          // number -> *upload
}

// hear takes a frame of one. It calls start once a request is whole, and reports false if the frame is malformed.
func (d *downloads) hear(kind byte, id uint64, rest []byte, start func(*upload, []byte)) bool {
	switch ends := kind&callGoesOn == 0; kind &^ callGoesOn {
	case callPart:
		in, found := d.calls.inboxes.Load(id)
		return !found || in.(*inbox).add(rest, ends)
	case callRoom:
		if len(rest) != 4 {
			return false
		}
		if u, found := d.uploads.Load(id); found {
			u.(*upload).addRoom(int(binary.BigEndian.Uint32(rest)))
			nudge(u.(*upload).freed)
		}
		return true
	case callDownload:
		request := append(d.requests[id], rest...)
		if !ends {
			d.requests[id] = request
			return len(request) <= MaxFrame && len(d.requests) <= maxDownloads
		}
		delete(d.requests, id)
		if len(request) < downloadHead || Class(request[0]) >= classes {
			return false
		}
		u := &upload{calls: d.calls, id: id, class: Class(request[0]), freed: make(chan struct{}, 1), room: int64(binary.BigEndian.Uint32(request[1:]))}
		d.uploads.Store(id, u)
		start(u, request[downloadHead:])
		return true
	}
	return false
}
