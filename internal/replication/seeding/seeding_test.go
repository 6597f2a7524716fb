package seeding

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/segment"
)

// bare has a checkpoint with no files.
type bare struct{ held *int }

func (b bare) Checkpoint(_ context.Context, use func(*Listing) error) error {
	*b.held++
	defer func() { *b.held-- }()
	if *b.held > 1 {
		panic("one connection holds two checkpoints")
	}
	return use(&Listing{Folder: "folder"})
}

func (bare) OpenFile(string) (vfs.File, int64, error)        { return nil, 0, fs.ErrNotExist }
func (bare) Age(segment.ID) time.Duration                    { return 0 }
func (bare) OpenSegment(segment.ID) (vfs.File, int64, error) { return nil, 0, fs.ErrPermission }
func (bare) Throttle() *segment.Throttle                     { return nil }

type halves struct {
	io.Reader
	io.Writer
}

func FuzzEitherEndTakesAnyBytes(f *testing.F) {
	for _, notes := range [][]any{
		{request{}, request{Checkpoint: true}, request{}, request{Checkpoint: true}},
		{request{File: "../label"}, request{Segment: segment.ID(7).String()}},
		{answer{Listing: &Listing{Files: []File{{Name: "label", Size: 3}}}}, answer{Size: -1}},
	} {
		var text bytes.Buffer
		for _, note := range notes {
			_ = writeNote(&text, note) // to memory
		}
		f.Add(text.Bytes())
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_ = Serve(t.Context(), halves{bytes.NewReader(text), io.Discard}, bare{new(int)})
		c := Client{halves{bytes.NewReader(text), io.Discard}, NewWindow(0)}
		if l, err := c.Checkpoint(); err == nil && l == nil {
			t.Error("a checkpoint has no listing")
		}
		if content, _, err := c.Segment(t.Context(), 7); err == nil && content.N < 0 {
			t.Errorf("a file has %d bytes", content.N)
		}
	})
}
