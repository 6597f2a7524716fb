package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// Bug C13.
func TestMailFlowsOnLargeSectorsWithTheWitnessOnAFullBtrfs(t *testing.T) {
	t.Parallel()
	data, state := disktest.Mount(t, "xfs", 16<<10, "-b", "size=16k"), disktest.Mount(t, "btrfs", 512)
	p := pairtest.New(t, pair.Options{Users: 1})
	must.Succeed(t, p.A.Configure(fmt.Sprintf("data = %q\nwitness = %q", data, filepath.Join(state, "witness"))))
	start(t, p.A, p.B)
	awaitCalm(t, p)
	disktest.Fill(t, state)
	for i := range 20 {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), fmt.Sprint("message ", i)))
	}
	pairtest.Part(t, p)
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "apart"))
	must.Await(t, "side a shows it all", func() bool { return inbox(p.A.IMAP, pair.User(0), pair.Password) == 21 })
}
