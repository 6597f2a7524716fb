// Package sieve is the Sieve language (RFC 5228) and its extensions. It is pure: a script
// reads a message and says what should be done with it, and the caller does that.
//
// parse.go makes a tree of the text, and compile.go a function of each node, so a mistake is found when a script
// is uploaded. A run's cost is counted and not timed, so that a busy or paused server files mail as an idle one does.
package sieve

import (
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/message"
)

// What one script, and one run with all that it includes, may cost.
const (
	maxNesting      = 32
	maxEffort       = 200_000_000   // a unit is about what a regular expression's slowest step takes: about a second in all
	maxReading      = 5 * maxEffort // the same for looking at the message; see effort.go
	byteReading     = 512           // and so much more for each of its bytes that a test may read
	maxFields       = 2 << 20       // how much of the header one test may hold
	maxCopies       = 32
	maxMemos        = 16
	MaxIncludes     = 64
	maxIncludeDepth = 10
	maxVariables    = 255
	maxVariable     = 4 << 10 // a longer value is cut short (RFC 5229, section 6)
	maxBody         = 8 << 20 // a test reads no more than this of the body
	maxReply        = 64 << 10
)

// Site is what a server can do for scripts.
type Site struct {
	// Relay says that mail can be sent. Without it there is no redirect or vacation.
	Relay        bool
	MaxRedirects int
	// SpamField names the header field whose first number is the spam score, and SpamMax
	// the score that is certainly spam. Without them there is no spamtest.
	SpamField string
	SpamMax   float64
	// DuplicatePeriod is how long the duplicate test remembers, unless a script says. None gets more than DuplicateMaxPeriod.
	// Zero means 7 days, and 30.
	DuplicatePeriod, DuplicateMaxPeriod time.Duration
}

// Error is a script's own fault, found when it is compiled or when it runs.
type Error struct {
	Script  string // if it is an included one
	Line    int
	Problem string
}

func (e *Error) Error() string {
	if e.Script != "" {
		return fmt.Sprintf("in %q, line %d: %s", e.Script, e.Line, e.Problem)
	}
	return fmt.Sprintf("line %d: %s", e.Line, e.Problem)
}

// abort unwinds the parser, the compiler or a run. It never leaves the package.
type abort struct{ err error }

func fail(line int, format string, args ...any) {
	panic(abort{&Error{Line: line, Problem: fmt.Sprintf(format, args...)}})
}

// catch must be deferred.
func catch(err *error) {
	switch stopped := recover().(type) {
	case nil:
	case abort:
		*err = stopped.err
	default:
		panic(stopped)
	}
}

// Script is a compiled script. It is safe for concurrent use.
type Script struct {
	block    command
	memory   int
	includes []Include
}

// Include is a script that another names.
type Include struct {
	Name             string
	Global, Optional bool
}

// Includes returns those that it may run.
func (s *Script) Includes() []Include { return s.includes }

// Compile checks a script. Its error is an *Error.
func Compile(source string, site Site) (s *Script, err error) {
	defer catch(&err)
	c := &compiler{site: site, required: map[string]bool{}}
	block := c.script(parse(source))
	return &Script{block, 32*len(source) + 128*c.regexSize, c.includes}, nil
}

// Memory returns about how many bytes the script takes.
func (s *Script) Memory() int { return s.memory }

// MemoryToRun returns about the most that it takes to compile a script of some size, and to run it on a message of some size.
// The fields that a test finds in a header of short ones take many times its length, and the body is held as it is read and as it is compared.
func MemoryToRun(script int, mail int64) int64 {
	const buffers, maxHeader = 128 << 10, 1 << 20
	return buffers + 32*int64(script) + 24*min(mail, maxHeader) + 4*min(mail, maxBody)
}

// Delivery is a message for scripts to decide on. It is not safe for concurrent use.
type Delivery struct {
	Site
	Mail     *message.Message
	Size     int64
	From, To string // the envelope
	Owner    string // the account's address that the mail was for
	// AccountKey is the same under all of its addresses.
	AccountKey string
	Now        time.Time // in the server's zone
	Account    Account
	// Keys returns the secrets that seal redirected mail, newest first.
	Keys func() []string
	// ByOperator says that the script which runs next is not the account's.
	ByOperator bool
	// Pace, if set, is called every millisecond or so of work, and may wait. Its error ends the run.
	// It is told what the work since its last call would take on an idle machine, by the count of effort.
	Pace func(work time.Duration) error

	fields  *message.Fields // nil until they are needed
	digest  string          // likewise; see seal.go
	body    bodyView
	raw     message.Content // the body as it came, once that is needed
	hasBody bool            // likewise; an empty one counts
}

// Account answers a script's questions.
type Account interface {
	// Include returns one of the account's scripts or the operator's, or nil if there is none of that name.
	Include(name string, global bool) (*Script, error)
	// HasFolder reports whether a folder has the name and the special use. Either may be "" for any.
	HasFolder(name, use string) bool
	// Remembers reports whether an earlier delivery has left a memo of that name.
	Remembers(name string) bool
	// ForwardsAreStopped reports whether the account's own scripts may send no mail on.
	ForwardsAreStopped() (bool, error)
}

// Outcome is what the scripts so far want done.
type Outcome struct {
	mailbox.Filing
	// Keep says that the message is still to be kept, with these flags. The next script decides, if there is one.
	Keep  bool
	Flags []string

	Withheld string // why a redirect was left out, if one was
	Unfit    *Error // the last value that an operator's script had to do without
	Rejected bool
	Reason   string

	redirectMemos int // of Remember
}

// Run runs the script, and adds to what those before it want. After an *Error the message
// should be kept, and the script has added nothing. Any other error is ErrCostly, ErrLoop, or one of reading the message.
func (s *Script) Run(d *Delivery, before Outcome) (after Outcome, err error) {
	after = before
	defer catch(&err)
	r := newRun(d, before)
	s.block(r)
	return r.finish(), nil
}
