package meta

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// Pebble reads a log only up to its first damage, or not at all. This reads on.
//
// A log is blocks of chunks. A chunk is a checksum (4), the length of its payload (2), its kind (1), the log's
// number (4), in later formats an offset (8), and the payload. One chunk holds a batch, or several in a row do.
const (
	logBlock = 32 << 10

	shortHeader, firstShortKind = 11, 5
	longHeader, firstLongKind   = 19, 9
)

// part says which part of a batch a chunk holds. The kinds of each format are in this order.
type part byte

const (
	onlyPart part = iota
	firstPart
	middlePart
	lastPart
	parts
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// LogFile is what can be read of one log.
type LogFile struct {
	Name    string
	Batches [][]byte
	Ends    []int // where each of those ends
	Reach   int   // and the last sound chunk
	Holed   bool  // it has a stretch that can't be read, and that is not simply its end
	Torn    bool  // it ends in part of a chunk
}

// ReadLogs returns those in a folder, oldest first. Some may have been flushed, and wait to be reused.
func ReadLogs(fsys vfs.FS, dir string) (logs []LogFile, err error) {
	names, err := disk.ListIfThere(fsys, dir)
	if err != nil {
		return nil, err
	}
	for _, name := range numbered(names, logSuffix) {
		log, err := ReadLog(fsys, dir, name)
		if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	return logs, nil
}

// ReadLog reads one.
func ReadLog(fsys vfs.FS, dir, name string) (LogFile, error) {
	data, whole, err := disk.GleanFile(fsys, fsys.PathJoin(dir, name))
	if err != nil {
		return LogFile{}, err
	}
	number, _ := numberOf(name, logSuffix)
	log := LogFile{Name: name, Holed: !whole}
	log.parse(data, uint32(number))
	rest := data[log.Reach:]
	log.Torn = len(rest) > 0 && (len(rest) < shortHeader || binary.LittleEndian.Uint32(rest[7:]) == uint32(number))
	return log, nil
}

func (l *LogFile) parse(data []byte, number uint32) {
	var begun []byte // nil between batches
	skipped := false
	for at := 0; at < len(data); {
		room := logBlock - at%logBlock
		payload, which, size := chunkAt(data[at:min(at+room, len(data))], number)
		if size == 0 {
			next := nextHeader(data, at+1, number)
			skipped = skipped || room >= longHeader || next > at+room // less is padding
			at = next
			continue
		}
		if skipped {
			l.Holed, begun, skipped = true, nil, false
		}
		at += size
		l.Reach = at
		switch {
		case which == onlyPart || which == firstPart:
			begun = append([]byte{}, payload...)
		case begun != nil:
			begun = append(begun, payload...)
		}
		if which == onlyPart || which == lastPart {
			if len(begun) >= batchrepr.HeaderLen {
				l.Batches, l.Ends = append(l.Batches, begun), append(l.Ends, at)
			}
			begun = nil
		}
	}
}

// nextHeader returns the first place from at on where a chunk of this log may begin, or the end.
func nextHeader(data []byte, at int, number uint32) int {
	ahead := bytes.Index(data[min(at+7, len(data)):], binary.LittleEndian.AppendUint32(nil, number))
	if ahead < 0 {
		return len(data)
	}
	return at + ahead
}

// chunkAt returns a size of 0 unless a sound chunk of this log is at the start of data.
func chunkAt(data []byte, number uint32) (payload []byte, which part, size int) {
	if len(data) < shortHeader || binary.LittleEndian.Uint32(data[7:]) != number {
		return nil, 0, 0
	}
	header, which := shortHeader, part(data[6]-firstShortKind)
	if data[6] >= firstLongKind {
		header, which = longHeader, part(data[6]-firstLongKind)
	}
	size = header + int(binary.LittleEndian.Uint16(data[4:]))
	if which >= parts || size > len(data) {
		return nil, 0, 0
	}
	// Pebble stores a checksum rotated, and with a constant added.
	if sum := crc32.Checksum(data[6:size], castagnoli); binary.LittleEndian.Uint32(data) != (sum>>15|sum<<17)+0xa282ead8 {
		return nil, 0, 0
	}
	return data[header:size], which, size
}

// span returns the sequence numbers that a log's batches took: from the first, and up to but without the second.
func (l LogFile) span() (from, to uint64) {
	first, _ := batchrepr.ReadHeader(l.Batches[0])
	last, _ := batchrepr.ReadHeader(l.Batches[len(l.Batches)-1])
	return uint64(first.SeqNum), uint64(last.SeqNum) + uint64(last.Count)
}

// Unbroken reports whether nothing is missing in the logs, or between them.
func Unbroken(logs []LogFile) bool {
	var next uint64
	for _, log := range logs {
		if log.Holed {
			return false
		} else if len(log.Batches) == 0 {
			continue
		}
		from, to := log.span()
		if next != 0 && from != next {
			return false
		}
		next = to
	}
	return true
}

// A LogWrite is what Pebble has written to a log at once: whole chunks, and perhaps padding.
type LogWrite struct {
	Log  uint32
	Data []byte
}

// A LogDecoder makes batches of all the writes to the logs from some moment on.
type LogDecoder struct {
	begun []byte        // of a batch whose end is still to come
	next  pebble.SeqNum // 0 before the first batch
}

// Batches returns those that the next writes complete. It also reports whether each begins at the sequence number where the last ended.
func (d *LogDecoder) Batches(writes []LogWrite) (batches [][]byte, unbroken bool) {
	for _, w := range writes {
		for {
			payload, which, size := chunkAt(w.Data, w.Log)
			if size == 0 {
				break
			}
			w.Data = w.Data[size:]
			if which == onlyPart || which == firstPart {
				d.begun = slices.Clip(payload)
			} else if d.begun != nil {
				d.begun = append(d.begun, payload...)
			}
			if which != onlyPart && which != lastPart {
				continue
			}
			header, whole := batchrepr.ReadHeader(d.begun)
			if !whole {
				continue
			} else if d.next != 0 && header.SeqNum != d.next {
				return nil, false
			}
			batches, d.begun, d.next = append(batches, d.begun), nil, header.SeqNum+pebble.SeqNum(header.Count)
		}
	}
	return batches, true
}
