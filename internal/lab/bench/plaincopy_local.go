package bench

import (
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
)

// A localPass is the limit for work that crosses no link. It goes once through the bodies and the tables of metadata.
type localPass struct {
	name       string
	extensions []string // of the files
	stream     func(next <-chan block, scratch string) error
}

var localRead = localPass{"plain_read", []string{".seg", ".sst"}, func(next <-chan block, _ string) error { return sendBlocks(next, io.Discard) }}

var localCopy = localPass{"copy", localRead.extensions, func(next <-chan block, scratch string) error {
	f, err := os.CreateTemp(scratch, "")
	if err != nil {
		return err
	}
	bypassCache(f)
	return errors.Join(sendBlocks(next, f), f.Sync(), f.Close())
}}

// addLocalPass times a pass through some folders at once, and compares a time with that.
func (r *rig) addLocalPass(found *figures, took time.Duration, pass localPass, dirs ...string) error {
	var blocks []block
	for _, dir := range dirs {
		stored, err := shelfOf(dir, pass.extensions...)
		if err != nil {
			return err
		}
		blocks = append(blocks, stored.since(nil)...)
	}
	fastest, err := found.addFastest(pass.name, func() (time.Duration, int64, error) { return pass.run(blocks, copyStreams*len(dirs), r.Dir) })
	if err == nil {
		found.add("took_vs_"+pass.name, took.Seconds()/fastest.Seconds())
	}
	return err
}

func (p localPass) run(blocks []block, streams int, dir string) (took time.Duration, bytes int64, _ error) {
	scratch, err := os.MkdirTemp(dir, p.name)
	if err != nil {
		return 0, 0, err
	}
	defer os.RemoveAll(scratch)
	for _, b := range blocks {
		bytes += b.length
	}
	next, began := queueOf(blocks), time.Now()
	var all errgroup.Group
	for range streams {
		all.Go(func() error { return p.stream(next, scratch) })
	}
	err = all.Wait()
	return time.Since(began), bytes, err
}
