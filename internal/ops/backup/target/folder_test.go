package target

import (
	"bytes"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

const sector = 4096

// badSecondSector is a file of ones.
type badSecondSector struct{}

func (badSecondSector) ReadAt(p []byte, at int64) (int, error) {
	for n := range p {
		if (at+int64(n))/sector == 1 {
			return n, syscall.EIO
		}
		p[n] = 1
	}
	return len(p), nil
}

// Bug K288.
func TestABadSectorCostsAnObjectOnlyItsOwnBytes(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := make([]byte, 3*sector)
		must.Succeed(t, readPastBadSectors(badSecondSector{}, p, 0))
		if read := bytes.Count(p, []byte{1}); read != 2*sector || p[sector] != 0 {
			t.Errorf("%d bytes were read", read)
		}
	})
}
