package seed

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// A Phase is what a seed is doing.
type Phase string

// The phases.
const (
	Asking   Phase = "asking"   // for a checkpoint
	Records  Phase = "records"  // it copies that
	Mail     Phase = "mail"     // and then the files of mail that it lacks
	Retrying Phase = "retrying" // the pass has broken off, and Error says why
	Waiting  Phase = "waiting"  // between passes
)

// Progress is how far a seed has got.
type Progress struct {
	Pass  int   `json:"pass"` // of this run, from 1
	Phase Phase `json:"phase"`
	// Ready says that the last pass left so little that the seed may be seated.
	Ready bool `json:"ready"`
	// Total and Left are as of this pass's checkpoint. Both are 0 until there has been one. Copied is what has crossed in this run.
	Total     int64 `json:"total_bytes"`
	Left      int64 `json:"left_bytes"`
	Copied    int64 `json:"copied_bytes"`
	PerSecond int64 `json:"bytes_per_second"`
	// AsOf is a time at which the survivor had no mail that the seed lacks, if there is one.
	AsOf time.Time `json:"as_of,omitzero"`
	// Damaged counts the bodies that failed their checksums, and Gone the files that the survivor didn't have in this pass. The rebuild asks for those again.
	Damaged int64 `json:"damaged_bodies"`
	Gone    int64 `json:"gone_files"`
	// Lacking counts the messages' bodies that the survivor could not give. LastCopies says that the seed has some of those from an earlier pass, and so stays as of that.
	Lacking    int64  `json:"lacking_bodies"`
	LastCopies bool   `json:"has_last_copies,omitempty"`
	Error      string `json:"error,omitempty"`
}

// A meter counts what crosses, and tells the caller.
type meter struct {
	report       func(Progress)
	copied, left atomic.Int64

	mu         sync.Mutex
	now        Progress
	lastAt     time.Time
	lastCopied int64
}

const reportEvery = time.Second

// update reports the change at once.
func (m *meter) update(change func(*Progress)) Progress {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.now)
	m.now.Copied, m.now.Left = m.copied.Load(), max(0, m.left.Load())
	if since := time.Since(m.lastAt); since >= reportEvery/2 {
		m.now.PerSecond = int64(float64(m.now.Copied-m.lastCopied) / since.Seconds())
		m.lastAt, m.lastCopied = time.Now(), m.now.Copied
	}
	if m.report != nil {
		m.report(m.now)
	}
	return m.now
}

// watch returns a reader that counts. The file was expected to have so many bytes.
func (m *meter) watch(content *io.LimitedReader, expected int64) *io.LimitedReader {
	m.left.Add(content.N - expected)
	return &io.LimitedReader{R: metered{m, content}, N: content.N}
}

type metered struct {
	meter *meter
	from  *io.LimitedReader
}

func (r metered) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.meter.copied.Add(int64(n))
	r.meter.left.Add(-int64(n))
	if err == io.EOF && r.from.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
