package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/sites"
)

const sampleEvery = 250 * time.Millisecond

// healSample takes a host to be all the processes of its network namespace.
type healSample struct {
	Name  string  `required:"" help:"The host's name in the fleet."`
	Cores float64 `help:"How many count as all of the host's. By default, those that this process may use."`
}

// hostUsage is what a host has done since the sample before.
type hostUsage struct {
	At    time.Time
	Cores float64 // the share of them that was busy
	Mbit  float64 // on its link, in the busier direction
	Disk  bool    // some thread is waiting for a disk just now
}

func (s healSample) run(ctx context.Context, dir string) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	var usage []hostUsage
	var processes []procfs.Proc
	var links procfs.NetDev
	spent, last := map[int]float64{}, time.Now()
	for i := 0; load.Sleep(ctx, sampleEvery) == nil; i++ {
		if i%4 == 0 {
			processes = sites.ProcessesIn("/proc/self")
		}
		u := hostUsage{At: time.Now()}
		seconds := u.At.Sub(last).Seconds()
		for _, p := range processes {
			if stat, err := p.Stat(); err == nil { // or it has ended
				u.Cores += (stat.CPUTime() - spent[p.PID]) / seconds / cmp.Or(s.Cores, float64(runtime.NumCPU()))
				spent[p.PID], u.Disk = stat.CPUTime(), u.Disk || stat.NumThreads > 1 && waitsForDisk(p)
			}
		}
		now, err := self.NetDev()
		if err != nil {
			return err
		}
		for name, link := range now {
			if name != "lo" { // the busiest, as a tunnel's bytes cross two
				u.Mbit = max(u.Mbit, float64(max(link.RxBytes-links[name].RxBytes, link.TxBytes-links[name].TxBytes))*8/1e6/seconds)
			}
		}
		if links, last = now, u.At; i > 0 {
			usage = append(usage, u)
		}
	}
	return healResults{Usage: map[string][]hostUsage{s.Name: usage}}.save(dir, "usage-"+s.Name)
}

func waitsForDisk(p procfs.Proc) bool {
	threads, _ := procfs.AllThreads(p.PID) // it may have ended
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State == "D" {
			return true
		}
	}
	return false
}

// healCopy is one host's part of a plain copy: see plaincopy.go. It sends from the files of mail on its volume, whichever pair's they are.
type healCopy struct {
	Name    string `required:"" help:"The host's name in the fleet."`
	Volume  string `required:"" type:"existingdir" help:"Its volume."`
	Ways    ways   `required:"" help:"What \"twinlab heal watch\" has printed."`
	StartAt int64  `required:"" placeholder:"TIME" help:"When all hosts begin, in seconds since 1970."`
	Port    int    `default:"7099" help:"Where each host receives."`
}

// copyPatience ends a copy that a host has failed to take part in.
const copyPatience = 30 * time.Minute

func (c healCopy) run(ctx context.Context, dir string) error {
	port, err := net.Listen("tcp", fmt.Sprint(":", c.Port))
	if err != nil {
		return err
	}
	defer port.Close()
	scratch, err := os.MkdirTemp(c.Volume, "plain-copy")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	files, err := shelfOf(c.Volume, ".seg")
	if err != nil {
		return err
	}
	stored, start := files.since(nil), time.Unix(c.StartAt, 0)
	if time.Now().After(start) {
		return errors.New("--start-at had passed before this host was ready")
	}
	if err := load.Sleep(ctx, time.Until(start)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { port.Close() })()
	var sending, receiving errgroup.Group
	var found healResults
	for _, w := range c.Ways {
		for i := 0; w.to == c.Name && i < copyStreams; i++ {
			found.Copies = make([]time.Duration, 1)
			receiving.Go(func() error { return storeBlocks(port, scratch) })
		}
		if w.from == c.Name {
			sending.Go(func() error { return c.send(w, stored) })
		}
	}
	err = receiving.Wait()
	for i := range found.Copies {
		found.Copies[i] = time.Since(start)
	}
	if err := errors.Join(err, sending.Wait()); err != nil {
		return err
	}
	return found.save(dir, "copy-"+c.Name)
}

func (c healCopy) send(w way, stored []block) error {
	if len(stored) == 0 {
		return fmt.Errorf("%s has no mail to copy", c.Volume)
	}
	var blocks []block
	for i, left := 0, w.bytes&^(pageSize-1); left > 0; i++ {
		b := stored[i%len(stored)]
		b.length = min(b.length, left)
		blocks, left = append(blocks, b), left-b.length
	}
	next := queueOf(blocks)
	var streams errgroup.Group
	for range copyStreams {
		streams.Go(func() error {
			out, err := net.Dial("tcp", net.JoinHostPort(w.address, strconv.Itoa(c.Port)))
			if err != nil {
				return err
			}
			return errors.Join(sendBlocks(next, out), out.Close())
		})
	}
	return streams.Wait()
}
