package body

import (
	"cmp"
	"context"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// scrubReaders is how many runs a scrub at full speed reads and checks at once, on each volume. One core checks much less than a disk reads.
const scrubReaders = 32

// runsPerVolume is how far ahead it looks for the other volumes' runs: two segments' worth for each, as neighbours lie on volumes at random.
const runsPerVolume = 256

// longRun is how many runs one counts as on a disk that seeks, where it is a whole stretch.
const longRun = 10

// A scrubRun is some neighbours in a segment, which one read fetches.
type scrubRun struct {
	lines  []line
	weight int
	share  float64     // of all segments' bytes, up to its end
	sound  chan []bool // receives once
}

// readAll checks the records from its place on. It reads ahead, but reports them in order, so that all before a place are done.
func (c *scrub) readAll(ctx context.Context) error {
	last, err := c.lastLines()
	if err != nil {
		return err
	}
	var total, before int64
	for _, l := range last {
		total += l.Offset + l.Length
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turns := map[*segment.Volume]*semaphore.Weighted{}
	for _, v := range c.segments.Volumes() {
		turns[v] = semaphore.NewWeighted(int64(c.readers))
	}
	var ahead []scrubRun
	var weight int // of those
	reportAllBut := func(n int) error {
		for ; weight > n; ahead = ahead[1:] {
			weight -= ahead[0].weight
			if err := c.report(ctx, ahead[0]); err != nil {
				return err
			}
		}
		return nil
	}
	begin := func(lines []line) error {
		for len(lines) > 0 {
			size, counts, turn := int64(runSize), 1, turns[c.segments.VolumeOf(lines[0].Segment)]
			if c.segments.Seeks(lines[0].Segment) {
				size, counts = segment.Stretch(), longRun
			}
			n := runLength(lines, size)
			run := scrubRun{lines[:n], counts, float64(before+lines[n-1].Offset+lines[n-1].Length) / float64(total), make(chan []bool, 1)}
			readers.Go(func() { run.sound <- c.verifyRun(ctx, run, turn) })
			ahead, lines, weight = append(ahead, run), lines[n:], weight+counts
			if err := reportAllBut(c.readers - 1 + runsPerVolume*(len(turns)-1)); err != nil {
				return err
			}
		}
		return nil
	}
	from := c.at
	for _, l := range last {
		start := segment.Location{Segment: l.Segment}
		if l.Segment == from.Segment {
			start.Offset = from.Offset
		}
		if l.Segment >= from.Segment {
			if err := c.eachLines(ctx, start, begin); err != nil {
				return err
			}
		}
		before += l.Offset + l.Length
	}
	return reportAllBut(0)
}

func runLength(lines []line, size int64) int {
	n := 1
	for n < len(lines) && lines[n].Offset+lines[n].Length <= lines[0].Offset+size {
		n++
	}
	return n
}

// report waits for a run, and looks again at whatever did not seem sound.
func (c *scrub) report(ctx context.Context, run scrubRun) error {
	if id := run.lines[0].Segment; id != c.at.Segment {
		c.at.Segment, c.at.Offset = id, 0
		clear(c.spoilt)
	}
	c.at.Share = min(1, run.share)
	for i, sound := range <-run.sound {
		l, found := run.lines[i], Fine
		if !sound && !c.spoilt[l.id] {
			var err error
			found, err = c.examineAnew(l)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			c.spoilt[l.id] = found != Fine
		}
		c.at.Offset = l.Offset + 1
		c.checked(c.at, l.id, found)
		c.rest(l.Length + ScrubRecordCost)
	}
	return ctx.Err()
}

// verifyRun says which of some neighbours are sound. It leaves those that have moved to Lacks.
func (c *scrub) verifyRun(ctx context.Context, run scrubRun, turn *semaphore.Weighted) []bool {
	lines, weight := run.lines, int64(min(run.weight, c.readers))
	sound, all, last := make([]bool, len(lines)), lines[0].Location, lines[len(lines)-1]
	all.Length = last.Offset + last.Length - all.Offset
	if turn.Acquire(ctx, weight) != nil {
		return sound
	}
	defer turn.Release(weight)
	file, err := c.segments.Read(all.Segment)
	if err != nil {
		return sound
	}
	defer file.Close()
	if len(lines) == 1 && all.Length > Small {
		disk.DropCache(file)
		reader, err := c.codec.NewReader(last.id, io.NewSectionReader(c.segments.Walk(file, all), all.Offset, all.Length), all.Length)
		if err == nil {
			defer reader.Release()
			sound[0] = reader.Verify() == nil
		}
		return sound
	}
	_ = segment.Load(segment.InTurn(file, c.segments.VolumeOf(all.Segment).Disk, all.Segment), all, func(records []byte) error {
		for i, l := range lines {
			sound[i] = c.testRecord(l.id, records[l.Offset-all.Offset:][:l.Length], (*segment.Reader).Verify) == nil
		}
		return nil
	})
	return sound
}
