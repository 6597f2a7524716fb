package standin

import (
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
func (send remote) Read(ctx context.Context, stream string, from uint64, visit func(uint64, []byte) error) (damage error) {
	for {
		a, err := send.ask(ctx, message{kind: askRead, name: stream, number: from})
		if err != nil {
			return err
		} else if len(a.entries) == 0 {
			return damage
		} else if a.number < from || a.number >= 1<<63 {
			return errGarbled
		} else if a.number > from {
			damage = fmt.Errorf("%w: %s lacks entry %d", ErrDamaged, stream, from)
		}
		for i, entry := range a.entries {
			if err := visit(a.number+uint64(i), entry); err != nil {
				return err
			}
		}
		if from = a.number + uint64(len(a.entries)); len(a.note) == 0 {
			return damage
		}
	}
}
