package body_test

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
)

func TestEveryLoadedBodyHasItsEntryAndItsLine(t *testing.T) {
	fs, codec := vfs.NewMem(), segment.NewCodec()
	assembly := must.Get(store.Assemble(fs, "/", meta.AllKeys))(t)
	defer assembly.Close()
	o := body.Options{FS: fs, Dir: "/bodies", Volumes: volume.Only(fs, "/bodies"), Index: assembly.BodyIndex(), Fail: assembly.Fail, Log: slog.New(slog.DiscardHandler)}
	loader := must.Get(body.NewLoader(o, assembly.AddTables))(t)
	loader.SetPerTable(10)

	var adds errgroup.Group
	unlisted := map[mailbox.ContentID]bool{}
	for _, sizes := range append(slices.Repeat([][]int{{20, 9000, 300}}, 30), []int{body.Small + 1}) {
		var records []byte
		var lengths []int64
		for _, size := range sizes {
			var blocks bytes.Buffer
			id, n, err := codec.Encode(&blocks, bytes.NewReader(bodytest.Noise(size)))
			must.Succeed(t, err)
			record := append(segment.Header(id, n), blocks.Bytes()...)
			records, lengths, unlisted[id] = append(records, record...), append(lengths, int64(len(record))), true
		}
		adds.Go(func() error { return loader.Add(records, lengths) })
	}
	must.Succeed(t, adds.Wait())
	must.Succeed(t, loader.Close())

	loaded := must.Get(body.OpenBackup(fs, o.Dir, o.Index))(t)
	for id := range unlisted {
		r := must.Get(loaded.Read(id))(t) // which compares the record's header with the id
		must.Get(r.ReadAt(make([]byte, 20), 0))(t)
		must.Succeed(t, r.Close())
	}
	files := must.Get(segment.Open(fs, o.Dir, o.Fail))(t)
	for id := range files.Sizes() {
		for _, p := range must.Get(body.Within(t.Context(), o.Index, id))(t) {
			must.Succeed(t, files.LoadRun(p.At, func(record []byte) error { return must.Get(codec.Parse(p.ID, record))(t).Verify() }))
			delete(unlisted, p.ID)
		}
	}
	if len(unlisted) > 0 {
		t.Errorf("%d bodies are in no table of contents, and would be collected", len(unlisted))
	}
}
