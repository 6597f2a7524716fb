package standin

import (
	"cmp"
	"context"
	"fmt"
)

// Over returns a keeper that is reached by calls, at whose other end is Answer. Its Begin waits for the batch.
func Over(call func(ctx context.Context, request []byte) ([]byte, error)) Keeper {
	return remote(func(ctx context.Context, q message) func() (message, error) {
		var a message
		b, err := call(ctx, q.bytes())
		if err == nil {
			a, err = parseMessage(b)
		}
		return func() (message, error) { return a, err }
	})
}

// remote is a Keeper made of a way to send requests in order.
type remote func(ctx context.Context, q message) (await func() (message, error))

func (send remote) ask(ctx context.Context, q message) (message, error) {
	return settle(send(ctx, q))
}

func settle(await func() (message, error)) (message, error) {
	a, err := await()
	if err != nil {
		return a, err
	}
	return a, a.err()
}

// Begin implements Keeper.
func (send remote) Begin(ctx context.Context, b Batch) (wait func() error) {
	if err := b.check(); err != nil {
		return failed(err)
	}
	await := send(ctx, message{askAppend, b.At, b.Stream, b.Note, b.Entries})
	return func() error {
		_, err := settle(await)
		return err
	}
}

// Drop implements Keeper.
func (send remote) Drop(ctx context.Context, stream string, length uint64) error {
	_, err := send.ask(ctx, message{kind: askDrop, name: stream, number: length})
	return err
}

// List implements Keeper.
func (send remote) List(ctx context.Context) (list []Info, _ error) {
	for last := ""; ; {
		a, err := send.ask(ctx, message{kind: askList, name: last})
		if err != nil {
			return nil, err
		} else if len(a.entries)%3 != 0 || a.number > 0 && len(a.entries) == 0 {
			return nil, errGarbled
		}
		for e := a.entries; len(e) > 0; e = e[3:] {
			if len(e[0]) < infoSize || !streamName.Match(e[0][infoSize:]) || string(e[0][infoSize:]) <= last || len(list) >= 2*MaxStreams {
				return nil, errGarbled
			}
			last = string(e[0][infoSize:])
			info := Info{Stream: last, Length: little.Uint64(e[0][1:]), Bytes: int64(little.Uint64(e[0][9:])), Head: e[1], Note: e[2]}
			for flag, set := range info.flags() {
				*set = e[0][0]&flag != 0
			}
			list = append(list, info)
		}
		if a.number == 0 {
			return list, nil
		}
	}
}

// Read implements Keeper.
func (send remote) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) error {
	r := reading{stream: stream, from: from, visit: visit}
	for !r.over {
		a, err := send.ask(ctx, message{kind: askRead, name: stream, number: r.from})
		if err == nil {
			err = r.take(a)
		}
		if err != nil {
			return err
		}
	}
	return r.damage
}

// reading goes through the pages of a stream.
type reading struct {
	stream string
	from   uint64
	visit  func(uint64, []byte) error
	over   bool
	damage error
}

func (r *reading) take(page message) error {
	switch {
	case r.over, len(page.entries) > 0 && (page.number < r.from || page.number >= 1<<63):
		return errGarbled
	case len(page.entries) > 0 && page.number > r.from:
		r.damage = fmt.Errorf("%w: %s lacks entry %d", ErrDamaged, r.stream, r.from)
	}
	for i, entry := range page.entries {
		if err := r.visit(page.number+uint64(i), entry); err != nil {
			return err
		}
	}
	r.from, r.over = page.next()
	return nil
}

// next returns where the page after this one begins, unless it is the last.
func (m *message) next() (from uint64, last bool) {
	return m.number + uint64(len(m.entries)), len(m.entries) == 0 || len(m.note) == 0
}

// A Downloader makes a call at whose other end is AnswerInParts.
type Downloader func(ctx context.Context, request []byte, take func(part []byte) error) error

// Downloading returns a keeper that reads each of k's streams with one call, and so with no round trip between its pages.
func Downloading(k Keeper, download Downloader) Keeper { return downloading{k, download} }

type downloading struct {
	Keeper
	download Downloader
}

// Read implements Keeper.
func (k downloading) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) error {
	r, q := reading{stream: stream, from: from, visit: visit}, message{kind: askRead, name: stream, number: from}
	err := k.download(ctx, q.bytes(), func(part []byte) error {
		page, err := settle(func() (message, error) { return parseMessage(part) })
		if err != nil {
			return err
		}
		return r.take(page)
	})
	if err == nil && !r.over {
		return errGarbled
	}
	return cmp.Or(err, r.damage)
}

// AnswerInParts sends one page after another.
func AnswerInParts(ctx context.Context, k Keeper, request []byte, send func(part []byte) error) error {
	q, err := parseMessage(request)
	if err == nil && q.kind != askRead {
		return errGarbled
	}
	for last := false; err == nil && !last; {
		page := readPage(ctx, k, q.name, q.number)
		q.number, last = page.next()
		err = send(page.bytes())
	}
	return err
}
