// Package history records what clients sent to a pair and got back, and checks
// that record against the promises in test/README.md.
//
// It is written from the documents alone and imports nothing of the server, so
// that it can't share a mistake with it, and can judge any IMAP and LMTP pair.
package history

import (
	"math"
	"slices"
	"time"
)

// Time is nanoseconds since 1970, as `date +%s%N` prints it.
type Time int64

const (
	always Time = 0
	never  Time = math.MaxInt64 / 2 // leaves room to add to it
)

func (t Time) add(d time.Duration) Time { return t + Time(d) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

// Span is a stretch of time, both ends included.
type Span struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Length is how long the span lasts.
func (s Span) Length() time.Duration { return time.Duration(s.End - s.Start) }

func (s Span) overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

// Side names a server of the pair.
type Side string

// The two sides.
const (
	A Side = "a"
	B Side = "b"
)

// Sides lists both sides.
func Sides() [2]Side { return [2]Side{A, B} }

// Other is the side's peer.
func (s Side) Other() Side {
	if s == A {
		return B
	}
	return A
}

// Op says what an event is. Its comment lists the fields that it fills in.
type Op string

// What clients do.
const (
	Deliver Op = "deliver" // one attempt over LMTP: Folder, Message, Sum
	Login   Op = "login"
	List    Op = "list"
	Look    Op = "look"    // SELECT and FETCH: Folder, View
	Watch   Op = "watch"   // a session had Folder open; View, if any, is partial
	Fetch   Op = "fetch"   // a whole body: Folder, Validity, UID, Message, Sum, Added
	Append  Op = "append"  // Folder, Message, Sum, Flags, Placed, Selected
	Store   Op = "store"   // Folder, Validity, UID, Message, Flag, Set
	Expunge Op = "expunge" // from the SELECT on: Folder, Validity, UID, Message
	Move    Op = "move"    // Folder, Validity, UID, Message, To, Placed
	Copy    Op = "copy"    // as Move
	Create  Op = "create"  // Folder
	Rename  Op = "rename"  // Folder, To
	Delete  Op = "delete"  // Folder
)

// What the lab does.
const (
	Inject Op = "fault"  // from before a fault began until after it ended: Fault, Side, Severed, AsOf, Lodged
	Settle Op = "settle" // waited, free of faults, for an account's sides to agree
	Safe   Op = "safe"   // status said by End that all from before Start was on both disks; it has no Account
	Delay  Op = "delay"  // the link's round trip is at least Wait from now on; it has no Account
	Hiccup Op = "hiccup" // the link held up answers for Wait longer than usual, though it didn't break; it has no Account
	Cache  Op = "cache"  // what a caching client believes at the end: Client, Folder, View
)

// Outcome is what a client can tell about its request.
type Outcome string

// Outcomes.
const (
	OK        Outcome = "ok"        // it took effect
	Unclear   Outcome = "unclear"   // answered, but not so as to show whether it took effect
	Refused   Outcome = "refused"   // NO, for a reason of the client's own making; no effect
	Deferred  Outcome = "deferred"  // 4xx, or NO for a trouble of the server's
	Bounced   Outcome = "bounced"   // 5xx
	Unknown   Outcome = "unknown"   // sent, but never answered
	Unreached Outcome = "unreached" // never sent
)

// Fault is a kind of fault, by what it permits rather than by how it was made.
type Fault string

// Faults.
const (
	Link       Fault = "link"        // the sides can't talk, in one direction or both
	Kill       Fault = "kill"        // Side crashed or lost power, and came back with its disk
	Stop       Fault = "stop"        // Side was stopped with SIGTERM, and came back
	Pause      Fault = "pause"       // Side was frozen
	LoseDisk   Fault = "lose-disk"   // Side was down, and came back with its disk as of AsOf, or an empty one
	BadDisk    Fault = "bad-disk"    // Side ran with a full or hung disk
	SlowDisk   Fault = "slow-disk"   // Side's disk was slow
	NarrowLink Fault = "narrow-link" // the link could not carry all that there was to send
	Damage     Fault = "damage"      // bodies on Side's disk were overwritten or deleted; this permits nothing
)

// BadMetadata says that one file of Side's metadata was damaged or deleted, and that Side had found
// that out by the end. It permits what a lost disk does to numbers and to service, but no loss.
const BadMetadata Fault = "bad-metadata"

// Client is a kind of caching client.
type Client string

// Caching clients.
const (
	Follower Client = "uidnext" // forgets what is missing, and fetches only above its UIDNEXT
	Resyncer Client = "qresync" // asks for what changed since its modseq
	Idler    Client = "idle"    // keeps one session open, and believes what it is told
)

// Event is one line of a record.
type Event struct {
	Op Op `json:"op"`
	Span
	Side    Side          `json:"side,omitempty"`
	Account string        `json:"account,omitempty"`
	Outcome Outcome       `json:"outcome,omitempty"`
	Reply   string        `json:"reply,omitempty"` // the error, for people
	Wait    time.Duration `json:"wait,omitempty"`  // the longest that one command took
	Final   bool          `json:"final,omitempty"` // the last Settle, and the Looks after it

	Folder     string   `json:"folder,omitempty"`
	To         string   `json:"to,omitempty"`
	Selected   string   `json:"selected,omitempty"` // the folder that an APPEND's session had open
	Validity   uint32   `json:"validity,omitempty"`
	UID        uint32   `json:"uid,omitempty"`
	Message    string   `json:"message,omitempty"` // names the bytes; retries and copies share it
	Sum        string   `json:"sum,omitempty"`     // a hash of the bytes, without Added
	Added      string   `json:"added,omitempty"`   // what the server put in front of them
	Flag       string   `json:"flag,omitempty"`
	Set        bool     `json:"set,omitempty"`
	Flags      []string `json:"flags,omitempty"`
	Placed     Number   `json:"placed,omitzero"`      // from APPENDUID or COPYUID
	Unnumbered bool     `json:"unnumbered,omitempty"` // it took effect, but the reply had neither
	View       *View    `json:"view,omitempty"`
	Client     Client   `json:"client,omitempty"`

	Fault   Fault `json:"fault,omitempty"`
	Severed Span  `json:"severed,omitzero"` // when certainly nothing crossed the link
	AsOf    Time  `json:"as_of,omitempty"`
	// Lodged says that a stand-in outlived the disk, which excuses the loss of no change that was acknowledged.
	Lodged bool `json:"lodged,omitempty"`
	// Hung says that a bad disk was not full, so that its side had no cause to give up deleted mail.
	Hung bool `json:"hung,omitempty"`
}

// Number is a UID with its UIDVALIDITY.
type Number struct {
	Validity uint32 `json:"validity"`
	UID      uint32 `json:"uid"`
}

// View is a folder as a client saw it.
type View struct {
	Validity uint32  `json:"validity"`
	Next     uint32  `json:"next,omitempty"`
	ModSeq   uint64  `json:"modseq,omitempty"`
	Exists   int     `json:"exists,omitempty"`  // what SELECT said
	Partial  bool    `json:"partial,omitempty"` // a message's absence proves nothing
	Entries  []Entry `json:"entries"`           // by ascending UID
}

// Entry is one message of a View.
type Entry struct {
	UID     uint32   `json:"uid"`
	Message string   `json:"message"`
	Flags   []string `json:"flags,omitempty"` // sorted, without \Recent
	ModSeq  uint64   `json:"modseq,omitempty"`
	Date    int64    `json:"date,omitempty"` // left out if the UID was known not to stand
	Size    int64    `json:"size,omitempty"`
}

// answered reports whether the server had finished with the request by End.
func (e *Event) answered() bool { return e.Outcome != Unknown }

// possible reports whether the request may have taken effect.
func (e *Event) possible() bool {
	switch e.Outcome {
	case OK, Unclear, Unknown:
		return true
	case Deferred:
		// A failed APPEND or COPY must leave nothing behind (RFC 9051, 6.3.12 and 6.4.7).
		return e.Op != Append && e.Op != Copy
	}
	return false
}

// folders lists the folders on which the reply to a request depends.
func (e *Event) folders() []string {
	return slices.DeleteFunc([]string{e.Folder, e.To, e.Selected}, func(name string) bool { return name == "" })
}

// target is the folder into which the request puts a message.
func (e *Event) target() string {
	if e.Op == Move || e.Op == Copy {
		return e.To
	}
	return e.Folder
}
