package offsite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// shortID is enough of a body's id to tell it from all others.
type shortID [16]byte

func short(id mailbox.ContentID) shortID { return shortID(id[:]) }

// contents is a pack's line in a catalog.
type contents struct {
	Pack    string
	IDs     []byte // short ones, end to end
	Lengths []uint32
	Head    []byte // a second copy of how a large encrypted pack begins; 1.1.0 wrote none
}

// A catalog lists the contents of some packs. They are numbered as they are written, and one that merges others takes all their numbers.
type catalog struct {
	target.Object
	keys        string // whom the packs are encrypted to
	first, last uint64

	packs  []string // once it has been read
	bodies int
}

func keysOf(recipients []string) string { return sumOf([]byte(strings.Join(recipients, " ")))[:8] }

func (c catalog) prefix() string {
	return fmt.Sprintf("%s/%s-%d-%d-", catalogsDir, c.keys, c.first, c.last)
}

func (c *catalog) describe(all []contents) {
	for _, pack := range all {
		c.packs, c.bodies = append(c.packs, pack.Pack), c.bodies+len(pack.Lengths)
	}
}

// catalogs returns those that no other has replaced, in order, by their keys.
func (l listing) catalogs() map[string][]catalog {
	var all []catalog
	for _, o := range l.objects {
		fields := fieldsOf(o.Name, catalogsDir, 3)
		if fields != nil {
			first, _ := strconv.ParseUint(fields[1], 10, 64) // reading it will tell
			last, _ := strconv.ParseUint(fields[2], 10, 64)
			all = append(all, catalog{Object: o, keys: fields[0], first: first, last: last})
		}
	}
	slices.SortFunc(all, func(a, b catalog) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	current := map[string][]catalog{}
	for _, c := range all {
		before := current[c.keys]
		if len(before) == 0 || c.last > before[len(before)-1].last {
			current[c.keys] = append(before, c)
		}
	}
	return current
}

// An index says where the bodies are, in 28 bytes of memory for each.
type index struct {
	packs  []indexedPack
	shards [1 << 16][]place
	from   []catalog // what a restore has read it from
}

type indexedPack struct {
	name string // "" once it has gone
	size int64  // of its records
}

type place struct {
	id                   shortID
	pack, offset, length uint32 // of its record
}

func comparePlaces(p, q place) int { return bytes.Compare(p.id[:], q.id[:]) }

func (x *index) shard(id shortID) *[]place { return &x.shards[int(id[0])<<8|int(id[1])] }

// find returns "" if no pack has the body.
func (x *index) find(id mailbox.ContentID) (pack string, _ place) { return x.findShort(short(id)) }

func (x *index) findShort(id shortID) (pack string, _ place) {
	shard := *x.shard(id)
	i, found := slices.BinarySearchFunc(shard, place{id: id}, comparePlaces)
	if !found {
		return "", place{}
	}
	return x.packs[shard[i].pack].name, shard[i]
}

// add prefers a pack to all earlier ones.
func (x *index) add(c contents) {
	p := place{pack: uint32(len(x.packs))}
	x.packs = append(x.packs, indexedPack{name: c.Pack})
	for i, length := range c.Lengths {
		p.id, p.offset, p.length = shortID(c.IDs[i*len(p.id):]), p.offset+p.length+lengthSize, length
		x.packs[p.pack].size += int64(length)
		shard := x.shard(p.id)
		at, found := slices.BinarySearchFunc(*shard, p, comparePlaces)
		if found {
			(*shard)[at] = p
		} else {
			*shard = slices.Insert(*shard, at, p)
		}
	}
}

// drop forgets the packs that have gone, among the first so many.
func (x *index) drop(among int, gone func(pack string) bool) {
	dropped := false
	for i, pack := range x.packs[:among] {
		if pack.name != "" && gone(pack.name) {
			x.packs[i], dropped = indexedPack{}, true
		}
	}
	for i := 0; dropped && i < len(x.shards); i++ {
		x.shards[i] = slices.DeleteFunc(x.shards[i], func(p place) bool { return x.packs[p.pack].name == "" })
	}
}

// readIndex also describes the catalogs. It tells of those that are missing or damaged.
func (l listing) readIndex(ctx context.Context, catalogs []catalog, takes func(pack string) bool, unsound func(error)) (*index, error) {
	x := new(index)
	for some := range slices.Chunk(catalogs, manyAtOnce) {
		read, faults := make([][]contents, len(some)), make([]error, len(some))
		err := each(ctx, manyAtOnce, some, func(ctx context.Context, i int, c catalog) error {
			read[i], faults[i] = c.read(ctx, l)
			if isDamage(faults[i]) {
				return nil
			}
			return faults[i]
		})
		if err != nil {
			return nil, err
		}
		for i, all := range read {
			if faults[i] != nil {
				unsound(faults[i])
			}
			some[i].describe(all)
			for _, pack := range all {
				if takes(pack.Pack) {
					x.add(pack)
				}
			}
		}
	}
	return x, nil
}

func (c catalog) read(ctx context.Context, t target.Target) (all []contents, _ error) {
	data, err := get(ctx, t, c.Object)
	if err == nil {
		err = decode(data, &all)
	}
	return all, err
}

func (p place) end() uint32 { return p.offset + p.length }
