package body

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A body is unlisted if no record names it, and none has let go of it. Where records may have been lost, it may be all
// that is left of a message. It is then collected only once the operator has a copy, in a zip file for each segment.
//
//	'O'          records may have been lost, and the segments have yet to be marked
//	'O' segment  its unlisted bodies have yet to be saved

// UnlistedDir, in a data folder, has those files.
const UnlistedDir = "unlisted"

// savedOwner lets go of an unlisted body that has been saved, or is beyond that.
const savedOwner = "saved"

var errCrowded = errors.New("its disk would be over 75% full")

func unlistedKey(id segment.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{meta.UnlistedKey}, uint64(id))
}

// SaveUnlisted says that records may have been lost. It comes before Options.KeepAll ends.
func SaveUnlisted(db *meta.DB) error { return db.Set([]byte{meta.UnlistedKey}, nil) }

func (c *collector) unlistedDue() (bool, error) {
	_, due, err := c.db.Get([]byte{meta.UnlistedKey}, meta.Unlikely)
	return due, err
}

func (c *collector) keepsUnlisted(id segment.ID) bool {
	_, found, err := c.db.Get(unlistedKey(id), meta.Unlikely)
	return found || err != nil
}

// markUnlisted passes over the segments that have been vetted: records are lost only with the index, and so with the counts.
func (c *collector) markUnlisted(ctx context.Context) error {
	if due, err := c.unlistedDue(); err != nil || !due {
		return err
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	for id := range c.segments.Sizes() {
		if _, counted := c.live[id]; !counted {
			c.segments.Seal(id)
			_ = batch.Set(unlistedKey(id), nil) // can't fail without an index
		}
	}
	_ = batch.Delete([]byte{meta.UnlistedKey})
	err := c.db.Apply(batch)
	sleep.For(ctx, grace) // for the records of the newest bodies
	return err
}

// saveUnlisted fails no pass: what it can't save stays where it is, and other space must still be freed.
func (c *collector) saveUnlisted(ctx context.Context) {
	dir := c.space.fs.PathJoin(c.space.volumes.Data, UnlistedDir)
	marked, err := c.segmentsUnder(meta.UnlistedKey)
	for i := 0; i < len(marked) && err == nil; i++ {
		err = c.saveUnlistedIn(ctx, marked[i], dir)
	}
	if err != nil && ctx.Err() == nil && time.Since(c.warned) > time.Hour {
		c.warned = time.Now()
		c.log.Warn("can't save the mail that no account lists yet, so it keeps its space: add space, or mount another disk there", "dir", dir, "err", err)
	}
}

func (c *collector) saveUnlistedIn(ctx context.Context, id segment.ID, dir string) error {
	if c.Volumes.away() {
		return ErrAway
	}
	var unlisted []item
	err := c.eachLines(ctx, segment.Location{Segment: id}, func(lines []line) error {
		found, err := c.unlistedAmong(lines)
		unlisted = append(unlisted, found...)
		return err
	})
	if err != nil {
		return err
	}
	tryAgain := c.isUnread(id)
	batch := c.db.NewBatch()
	defer batch.Close()
	var sound []item
	for _, it := range unlisted {
		switch err := c.Verify(it.id); {
		case err == nil:
			sound = append(sound, it)
		case !it.damaged || !Absent(err): // a first failure may be that of a volume which has just gone
			tryAgain = true
			continue
		}
		_ = batch.Set(suspectKey(it.id, []byte(savedOwner)), nil) // can't fail without an index
	}
	if len(sound) > 0 {
		if err := c.saveArchive(ctx, dir, sound); err != nil {
			return err
		}
	}
	if !tryAgain {
		_ = batch.Delete(unlistedKey(id))
	}
	return c.db.Apply(batch)
}

func (c *collector) unlistedAmong(lines []line) (unlisted []item, _ error) {
	err := c.withView(func(v view) error {
		keys, err := v.Clone(meta.Span{})
		if err != nil {
			return err
		}
		defer keys.Close()
		for _, l := range lines {
			it, err := v.find(l.id)
			isRetained, retainedErr := retained{keys}.has(l.id)
			letGo := keys.SeekGE(suspectKey(l.id, []byte{0})) && bytes.HasPrefix(keys.Key(), suspectKey(l.id, nil))
			if err := cmp.Or(err, retainedErr, keys.Error()); err != nil {
				return err
			}
			if it.Location == l.Location && !it.referenced && !isRetained && !letGo {
				unlisted = append(unlisted, it)
			}
		}
		return nil
	})
	return unlisted, err
}

// saveArchive returns once the file is durable. It takes no room that deleted mail would have to give way for.
func (c *collector) saveArchive(ctx context.Context, dir string, bodies []item) error {
	fs := c.space.fs
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	room := c.space.capacityOf(dir)
	for _, it := range bodies {
		room.free -= it.Length
	}
	if room.free < room.wanted() {
		return errCrowded
	}
	draft, name := fs.PathJoin(dir, "draft"), fs.PathJoin(dir, fmt.Sprintf("%016x-%x.zip", uint64(bodies[0].Segment), bodies[0].Offset))
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(c.writeArchive(ctx, file, bodies), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(draft))
	}
	if err := cmp.Or(fs.Rename(draft, name), disk.SyncDir(fs, dir)); err != nil {
		return err
	}
	c.log.Warn("saved mail that no account lists: deliver what is wanted again, and delete the file", "file", name, "messages", len(bodies))
	return nil
}

func (c *collector) writeArchive(ctx context.Context, file io.Writer, bodies []item) error {
	archive := zip.NewWriter(file)
	for _, it := range bodies {
		member, err := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprintf("%x.eml", it.id[:]), Method: zip.Deflate, Modified: time.Now()})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		text, err := c.Read(it.id)
		if err != nil {
			return err
		}
		_, err = io.Copy(member, io.NewSectionReader(text, 0, it.size))
		if err := errors.Join(err, text.Close()); err != nil {
			return err
		}
	}
	return archive.Close()
}
