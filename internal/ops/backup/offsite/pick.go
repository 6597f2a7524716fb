package offsite

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// eachPack visits the packs among some objects, several at once. It passes over one that is damaged.
func (m *moment) eachPack(ctx context.Context, objects map[string]bool, visit func(pack []byte) error) error {
	return each(ctx, fewAtOnce, slices.Collect(maps.Keys(objects)), func(ctx context.Context, _ int, name string) error {
		if !strings.HasPrefix(name, packsDir) {
			return nil
		}
		pack, err := m.open(ctx, name)
		if err != nil {
			return unlessDamage(err)
		}
		return visit(pack)
	})
}

// index has the damaged packs too, as most of their records are sound.
func (m *moment) index(ctx context.Context) (*index, error) {
	listed := func(pack string) bool { return m.objects[pack].Size > 0 }
	catalogs := m.catalogs()[keysOf(m.header.Recipients)]
	x, err := m.readIndex(ctx, catalogs, listed, func(error) {})
	if err == nil {
		x.from = catalogs
	}
	return x, err
}

// pick reads only the wanted records, and visits those that are sound, several at once.
func (m *moment) pick(ctx context.Context, x *index, wanted *wants, visit func(mailbox.ContentID, []byte) error) error {
	byPack := map[string][]place{}
	for id := range wanted.ids {
		pack, at := x.findShort(id)
		if pack != "" {
			byPack[pack] = append(byPack[pack], at)
		}
	}
	return each(ctx, manyAtOnce, slices.Collect(maps.Keys(byPack)), func(ctx context.Context, _ int, pack string) error {
		return m.pickFrom(ctx, x, pack, byPack[pack], visit)
	})
}

// pickFrom also reads any small gaps between the records.
func (m *moment) pickFrom(ctx context.Context, x *index, name string, places []place, visit func(mailbox.ContentID, []byte) error) error {
	const gap = 16 << 10
	stored := &remote{ctx: ctx, from: m.Target, Object: m.objects[name]}
	var pack io.ReaderAt = stored
	if len(m.header.Recipients) > 0 {
		var err error
		if pack, err = m.identities.Decrypt(stored, stored.Size); err != nil && stored.err == nil {
			pack, err = m.salvage(ctx, x, stored.Object)
		}
		if err != nil {
			return cmp.Or(stored.err, unlessDamage(err))
		}
	}
	slices.SortFunc(places, func(p, q place) int { return cmp.Compare(p.offset, q.offset) })
	for n := 1; len(places) > 0; places, n = places[n:], 1 {
		for n < len(places) && places[n].offset < places[n-1].end()+gap {
			n++
		}
		start := places[0].offset
		run := make([]byte, places[n-1].end()-start)
		readPastDamage(pack, run, int64(start))
		if stored.err != nil {
			return stored.err
		}
		for _, p := range places[:n] {
			record := run[p.offset-start : p.end()-start]
			id := mailbox.ContentID(record)
			if !isBodyOf(m.codec, id, record) {
				continue
			}
			if err := visit(id, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// salvage opens an encrypted pack that is damaged at either end.
func (m *moment) salvage(ctx context.Context, x *index, pack target.Object) (io.ReaderAt, error) {
	sealed := make([]byte, pack.Size)
	if err := m.ReadAt(ctx, pack.Name, sealed, 0); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(x.from, func(c catalog) bool { return slices.Contains(c.packs, pack.Name) }); i >= 0 {
		all, err := x.from[i].read(ctx, m.Target)
		if err != nil {
			return nil, err
		}
		copy(sealed, all[slices.Index(x.from[i].packs, pack.Name)].Head)
	}
	if plain, err := m.identities.Decrypt(bytes.NewReader(sealed), pack.Size); err == nil {
		return plain, nil
	}
	return bytes.NewReader(m.identities.UnsealUpToDamage(sealed)), nil
}

const ageChunk = 64 << 10

// readPastDamage leaves out each chunk of an age file that can't be decrypted.
func readPastDamage(pack io.ReaderAt, p []byte, offset int64) {
	for at := offset; at < offset+int64(len(p)); at += ageChunk - at%ageChunk {
		n, _ := pack.ReadAt(p[at-offset:], at) // the records' own checks will tell
		at += int64(n)
	}
}

// remote is an object as a file. It remembers a failure of the target's, which is not damage.
type remote struct {
	target.Object
	ctx  context.Context
	from target.Target
	err  error
}

func (r *remote) ReadAt(p []byte, offset int64) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	n := max(0, min(int64(len(p)), r.Size-offset))
	if err := r.from.ReadAt(r.ctx, r.Name, p[:n], offset); err != nil {
		r.err = unlessDamage(err)
		return 0, err
	} else if int(n) < len(p) {
		return int(n), io.EOF
	}
	return len(p), nil
}
