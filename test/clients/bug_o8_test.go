package clients

import (
	"os"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestBugO8HAProxyFailsOverFromADiskThatHangs(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a disk that can be hung needs root")
	}
	p, cache := pairtest.New(t, pair.Options{}), t.TempDir()
	if err := p.A.MountVolume(); err != nil {
		t.Skip(err)
	}
	expectProxy(t, p)
	must.Succeed(t, p.Start(t.Context()))
	deliver(t, p.B, "before")
	converged(t, p, user)
	front := startHAProxy(t, p)
	must.Eventually(t, func() error {
		_, err := survey(front, user)
		return err
	})
	mbsync(t, cache, front)
	idler := login(t, front, user)

	must.Succeed(t, p.A.Volume.Hang(true))
	deliver(t, p.B, "meanwhile")
	must.Await(t, "side a's clients are cut off", func() bool {
		_, _, err := idler.Next(100 * time.Millisecond)
		return err != nil
	})
	if got := mbsync(t, cache, front); got != 1 {
		t.Errorf("mbsync downloaded %d messages, want 1", got)
	}
}
