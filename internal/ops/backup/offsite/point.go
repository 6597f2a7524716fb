package offsite

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

const (
	timeLayout = "20060102T150405.000Z"
	noParent   = "base"
	lengthSize = 4 // before a header, and before each record of a pack
)

// A point is what its name says of one. Times are the follower's, as the pair must have no say in what is pruned.
type point struct {
	target.Object
	side   mailbox.Side
	at     time.Time // it has nothing that happened later
	parent time.Time // zero for a base
}

func (p point) isBase() bool { return p.parent.IsZero() }

func (p point) prefix() string {
	parent := noParent
	if !p.isBase() {
		parent = p.parent.Format(timeLayout)
	}
	return fmt.Sprintf("%s/%v-%s-%s-", pointsDir, p.side, p.at.Format(timeLayout), parent)
}

func parsePoint(o target.Object) (p point, ok bool) {
	fields := fieldsOf(o.Name, pointsDir, 3)
	if fields == nil {
		return p, false
	}
	p.Object = o
	if fields[0] == mailbox.B.String() {
		p.side = mailbox.B
	}
	p.at, _ = time.Parse(timeLayout, fields[1]) // the comparison below will tell
	p.parent, _ = time.Parse(timeLayout, fields[2])
	return p, p.prefix()+fields[3] == o.Name
}

// header is the part of a point that is not encrypted.
type header struct {
	Format     int
	DataFormat int
	Pair       uint64
	Validity   uint32 // the pair's first UIDVALIDITY, which changes whenever it goes on from a copy
	Recipients []string
	Cursor     snapshot.Cursor
	NoAccounts bool
	Lacking    int      // bodies that neither side could give
	Needs      []string // objects, beyond those that its parent needs

	LacksAccountFile bool // or some lines of it, though its side should have had them
}

// payload is the rest.
type payload struct {
	Label    string
	Base     []basePart
	Changes  []snapshot.Part
	Accounts *accountFiles // nil if they are as its parent has them
}

type basePart struct {
	Name string
	Keys meta.Span
}

func encodePoint(h header, sealed []byte) []byte {
	return append(appendFramed(nil, encode(h)), sealed...)
}

func appendFramed(to, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(data))), data...)
}

// cutFramed returns what lies behind a length, and what follows that.
func cutFramed(data []byte) (first, rest []byte, whole bool) {
	if len(data) < lengthSize {
		return nil, nil, false
	}
	end := lengthSize + int(binary.BigEndian.Uint32(data))
	if end > len(data) {
		return nil, nil, false
	}
	return data[lengthSize:end], data[end:], true
}

func (p point) decode(t target.Target, data []byte) (h header, sealed []byte, _ error) {
	head, sealed, whole := cutFramed(data)
	if !whole || decode(head, &h) != nil {
		return h, nil, damaged(t, p.Name)
	}
	if err := backup.RefuseNewer(t.String(), h.Format, h.DataFormat); err != nil {
		return h, nil, err
	}
	return h, sealed, nil
}

// header reads little more than that.
func (p point) header(ctx context.Context, t target.Target) (header, error) {
	const usual = 4 << 10
	data := make([]byte, min(p.Size, usual))
	err := t.ReadAt(ctx, p.Name, data, 0)
	_, _, whole := cutFramed(data)
	if err == nil && !whole {
		data, err = get(ctx, t, p.Object)
	}
	if err != nil {
		return header{}, err
	}
	h, _, err := p.decode(t, data)
	return h, err
}

// A history is one side's points, oldest first.
type history []point

func (l listing) histories() (sides [2]history) {
	for _, o := range l.objects {
		p, ok := parsePoint(o)
		if ok {
			sides[p.side] = append(sides[p.side], p)
		}
	}
	for _, h := range sides {
		slices.SortFunc(h, func(p, q point) int { return cmp.Or(p.at.Compare(q.at), cmp.Compare(p.Name, q.Name)) })
	}
	return sides
}

// until returns the points that are no later than a time.
func (h history) until(t time.Time) history {
	n, _ := slices.BinarySearchFunc(h, t.Add(1), func(p point, t time.Time) int { return p.at.Compare(t) })
	return h[:n]
}

// last returns the zero point if there is none.
func (h history) last() point {
	if len(h) == 0 {
		return point{}
	}
	return h[len(h)-1]
}

// chain returns the points from a base to p. If one is missing, it returns those after that, and an error.
func (h history) chain(p point) (chain history, err error) {
	for chain = append(chain, p); !p.isBase(); chain = append(chain, p) {
		parent := h.until(p.parent).last()
		if !parent.at.Equal(p.parent) || !p.parent.Before(p.at) {
			err = fmt.Errorf("the point before %s: %w", p.Name, fs.ErrNotExist)
			break
		}
		p = parent
	}
	slices.Reverse(chain)
	return chain, err
}
