package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Recorder writes events to a file, one JSON object a line. It is safe for concurrent use.
type Recorder struct {
	began time.Time
	file  *os.File

	mu  sync.Mutex
	err error
}

// NewRecorder starts a record at path.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{began: time.Now(), file: file}, nil
}

// Now is the time for events. It is monotonic, whatever happens to the wall clock.
func (r *Recorder) Now() Time { return Time(r.began.UnixNano()).add(time.Since(r.began)) }

// Add writes an event at once, so that a run that hangs or dies can still be read.
// Close reports any error.
func (r *Recorder) Add(e Event) {
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close ends the record.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// Load reads records and merges them. The order of files and lines doesn't matter.
func Load(paths ...string) ([]Event, error) {
	var events []Event
	for _, path := range paths {
		more, err := load(path)
		if err != nil {
			return nil, err
		}
		events = append(events, more...)
	}
	return events, nil
}

func load(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReader(file))
	decoder.DisallowUnknownFields()
	var events []Event
	for {
		var e Event
		err := decoder.Decode(&e)
		if err == io.EOF {
			return events, nil
		}
		if err == nil {
			err = e.validate()
		}
		if err != nil {
			return nil, fmt.Errorf("%s, event %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
}

// validate catches slips in the lines that people and scripts write: the faults.
func (e *Event) validate() error {
	if e.Start <= 0 || e.End < e.Start {
		return errors.New("start and end must be nanoseconds since 1970, in that order")
	}
	if e.Op != Inject {
		return nil
	}
	switch e.Fault {
	case Link, NarrowLink:
		return nil
	case Kill, Stop, Pause, LoseDisk, BadDisk, SlowDisk, Damage, BadMetadata:
		if e.Side != A && e.Side != B {
			return fmt.Errorf(`the fault %q needs a side, "a" or "b"`, e.Fault)
		}
		return nil
	}
	return fmt.Errorf("unknown fault %q; test/README.md lists the kinds", e.Fault)
}
