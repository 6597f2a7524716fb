package status

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Volume is a side's data folder, or one of its volumes.
type Volume = body.VolumeStats

// volumePaths returns those of both sides, each once.
func volumePaths(sides []Side) (paths []string) {
	for _, s := range sides {
		for _, v := range s.Volumes {
			if !slices.Contains(paths, v.Path) {
				paths = append(paths, v.Path)
			}
		}
	}
	return paths
}

func (s Side) volumeUse(path string) string {
	i := slices.IndexFunc(s.Volumes, func(v Volume) bool { return v.Path == path })
	if i < 0 {
		return "none"
	}
	v := s.Volumes[i]
	used := fmt.Sprintf("%d%% used", 100*(v.Size-v.Free)/max(v.Size, 1))
	switch {
	case v.State == volume.Missing:
		return "missing for " + Seconds(v.MissingSeconds).String()
	case v.State == volume.Dead:
		return "dead"
	case v.State == volume.Unwritable:
		return amount.Size(v.Stored) + ", unwritable"
	case v.State == volume.Retiring:
		return amount.Size(v.Stored) + " still to move"
	case v.State == volume.Retired:
		return either(v.Data, "metadata, "+used, "retired")
	}
	return either(v.Data, "metadata and ", "") + either(v.Cold, "cold, ", "") + amount.Size(v.Stored) + ", " + either(v.Full, "full", used)
}

func (s Side) volumesThatAre(states ...volume.State) []Volume {
	return slices.DeleteFunc(slices.Clone(s.Volumes), func(v Volume) bool { return !slices.Contains(states, v.State) })
}

// noVolume reports whether DiskFull is because they have all gone, or can't be written to.
func (s Side) noVolume() bool {
	return len(s.Volumes) > 0 && !slices.ContainsFunc(s.Volumes, func(v Volume) bool { return v.State == volume.Active })
}

func (p *Pair) judgeVolumes(s Side) {
	for _, v := range s.volumesThatAre(volume.Unwritable) {
		p.note(Critical, "side %s can't write to its volume %s, which may be read-only, or out of inodes or quota: see docs/runbook/volumes.md", s.Side, v.Path)
	}
	for _, v := range s.volumesThatAre(volume.Missing) {
		if v.OnlyCopy {
			p.note(Critical, "side %s's volume %s has gone, and the peer needs its mail, as it is being rebuilt or lacks a volume too: mount it, or accept an empty one if it is lost; see docs/runbook/volumes.md", s.Side, v.Path)
			continue
		}
		then := either(s.Linked, "its mail is read from the peer, and will be copied to the other volumes if it stays away", "its mail can't be read without the peer")
		p.note(Critical, "side %s's volume %s has gone, and %s: mount it; see docs/runbook/volumes.md", s.Side, v.Path, then)
	}
	for _, v := range s.volumesThatAre(volume.Dead) {
		then := either(s.LostBodies+s.RefillBytes > 0, "mount it if you can, as it may have mail that is nowhere else", "replace it, or take it out of `volumes`")
		p.note(Warning, "side %s's volume %s is dead: %s; see docs/runbook/volumes.md", s.Side, v.Path, then)
	}
	switch left := amount.Size(s.RefillBytes); {
	case s.RefillStuck:
		p.note(Critical, "side %s has no room for a lost volume's mail, which is on its peer's disks only: add a volume; see docs/runbook/volumes.md", s.Side)
	case s.RefillBytes > 0 && !s.Linked:
		p.note(Critical, "side %s lacks %s of a dead volume's mail, and waits for its peer, which has the only copy", s.Side, left)
	case s.RefillBytes > 0 && s.RefillFor > exposedAfter:
		p.note(Critical, "side %s is still fetching a dead volume's mail after %v, with %s to go: keep the peer's disks, which have the only copy", s.Side, s.RefillFor, left)
	case s.RefillBytes > 0:
		p.note(Warning, "side %s is fetching a dead volume's mail, with %s to go: keep the peer's disks, which have the only copy", s.Side, left)
	}
}

// A refillClock says how long a refill has been seen to run.
type refillClock struct{ since atomic.Pointer[time.Time] }

func (c *refillClock) read(running bool) Seconds {
	now := time.Now()
	if !running {
		c.since.Store(nil)
		return 0
	}
	c.since.CompareAndSwap(nil, &now)
	return seconds(now.Sub(*cmp.Or(c.since.Load(), &now)))
}

// besideRefill adds what a side lacks of a lost volume's mail to a count of other mail that only its peer has.
func (s Side) besideRefill(messages int64, count string) string {
	if s.RefillBytes == 0 {
		return count
	}
	return either(messages == 0, "", count+"; ") + amount.Size(s.RefillBytes) + " of a lost volume's mail"
}

// lacksOnlyCopy reports whether a missing volume may have mail that is on no other disk.
func (s Side) lacksOnlyCopy() bool {
	return slices.ContainsFunc(s.Volumes, func(v Volume) bool { return v.OnlyCopy })
}

// lacksVolume reports whether some of its mail is on its peer's disks only for that reason.
func (s Side) lacksVolume() bool {
	return s.RefillBytes > 0 || len(s.volumesThatAre(volume.Missing)) > 0
}

func collectVolumes(s Side, to chan<- prometheus.Metric) {
	for _, v := range s.Volumes {
		for _, gauge := range []value{
			{"volume_stored_bytes", float64(v.Stored), "Bodies on a volume, or in the data folder."},
			{"volume_size_bytes", float64(v.Size), "The size of its file system."},
			{"volume_free_bytes", float64(v.Free), "The free space of its file system."},
			{"volume_takes_mail", bit(v.State == volume.Active && !v.Full), "0 if it is full, missing, dead or retiring, or has only metadata."},
		} {
			to <- prometheus.MustNewConstMetric(prometheus.NewDesc("twinbox_"+gauge.name, gauge.help, []string{"path"}, nil), prometheus.GaugeValue, gauge.value, v.Path)
		}
	}
}
