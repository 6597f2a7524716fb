// Package seeding is what a seed and the survivor say to each other. The seed asks, on as many connections as fill the line,
// and the survivor sends files as they lie on its disk. Package ops/seed has the seed's part, and journal/seeds.md the reasons.
package seeding

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// The longest notes. A listing has a line for each table, and for each segment that was open.
const (
	maxRequest = 4 << 10
	maxAnswer  = 64 << 20
)

// A request with no field set is a ping.
type request struct {
	// Checkpoint asks for one. It lasts as long as the connection, which takes only pings after that.
	Checkpoint bool   `json:"checkpoint,omitempty"`
	File       string `json:"file,omitempty"` // of a checkpoint, with Listing.Folder before its name
	Segment    string `json:"segment,omitempty"`
}

// An answer is followed by Size bytes, as the seed grants them: see window.go.
type answer struct {
	Error   string        `json:"error,omitempty"`
	Gone    bool          `json:"gone,omitempty"`
	Size    int64         `json:"size,omitempty"`
	Age     time.Duration `json:"age,omitempty"` // of a segment
	Listing *Listing      `json:"listing,omitempty"`
}

// A Source is a data folder in one of its lives. Another may have other mail.
type Source struct {
	Pair  uint64 `json:"pair"`
	Birth uint32 `json:"birth"`
}

// A Listing is a checkpoint's. Its segments are those that it has lines for.
type Listing struct {
	Source
	// Epochs says how far each of the data folder's runs has got, durably. A snapshot of it has the same Source.
	Epochs []ledger.Position `json:"epochs"`
	Folder string            `json:"folder"`
	Files  []File            `json:"files"`
	// Unsettled are the segments that were open. They may have bodies that only a later checkpoint knows of.
	Unsettled []segment.ID `json:"unsettled"`
	MailBytes int64        `json:"mail_bytes"`
	// Seeking is how many of its volumes are on disks that seek.
	Seeking int `json:"seeking,omitempty"`
}

// A File is one of a checkpoint's.
type File struct {
	Name  string `json:"name"`
	Size  int64  `json:"size"`
	Stamp int64  `json:"stamp,omitempty"` // see node.File
}

// ErrGone means that the survivor doesn't have a file, or no longer: its collection goes on during a seed.
var ErrGone = errors.New("the file is gone")

func writeNote(to io.Writer, note any) error {
	text, _ := json.Marshal(note) // it has only strings and numbers
	_, err := to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...))
	return err
}

func readNote(from io.Reader, note any, limit uint32) error {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return err
	} else if length > limit {
		return fmt.Errorf("a note of %d bytes is over the limit of %d", length, limit)
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(from, text); err != nil {
		return err
	}
	return json.Unmarshal(text, note)
}
