package disk

import (
	"os"
	"strconv"
	"syscall"
	"time"
)

var share, _ = strconv.Atoi(os.Getenv("SHARE"))

type Gatherer struct{ took time.Duration }

func (g *Gatherer) Gather() (synced func()) {
	if share > 0 {
		ts := syscall.NsecToTimespec(int64(g.took) / int64(share))
		syscall.Nanosleep(&ts, nil)
	}
	began := time.Now()
	return func() { g.took = min(time.Since(began), g.took+g.took/8+10*time.Microsecond) }
}
