package protocol

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A look that goes ahead waits until the peer has been warned of all our log, unless its work has said that it shows less.
// A long command takes a look for each thousand messages, and in a busy account the log has grown before each.

// sight is how much of a selected folder a look shows. The zero value says nothing: it may show anything.
type sight struct {
	folder mailbox.Ref
	// The folder's modseq, and the highest that the look shows.
	view, newest mailbox.ModSeq
}

// Sees is for the work of a look that shows only the mail of a folder which its client has selected, and no change above the modseq newest.
func (c *Command) Sees(f *ledger.Folder, newest mailbox.ModSeq) {
	c.sight = sight{f.Ref(), f.ModSeq, newest}
}

// onlyReadsMail reports whether the call is such a look, and follows no change of its command's. It tells of no name, script or right.
func (c *Call) onlyReadsMail() bool {
	return c.Need == ToLook && c.changed == 0 && c.sight != sight{}
}

// seesNoNews reports whether it finds all as it was at an earlier look of its command's, which has done the waiting.
func (c *Call) seesNoNews() bool {
	return c.onlyReadsMail() && c.sight.folder == c.shown.folder && c.sight.newest <= c.shown.view
}

// ShowsAhead reports whether the answer may tell of something that neither the peer nor a stand-in has heard of.
func (c *Call) ShowsAhead() bool { return c.Marked() && !c.noNews }

// noteShown comes with the answer to a look.
func (c *Call) noteShown() {
	if c.ShowsAhead() {
		c.shown = c.sight
	}
}

// mailSteered is for a delivery that has made a folder. It is answered beside a silent peer, so
// nobody else need wait for that line either, nor for the one in which a look records the folder's UIDVALIDITY.
type mailSteered struct {
	last   uint64 // the ledger's LastSteering after the last delivery or look
	before uint64 // and before those that led up to it
}

// others returns our last line that may steer mail, and that is not known to be one of those.
func (m mailSteered) others(l *ledger.Ledger) uint64 {
	if l.LastSteering() == m.last {
		return m.before
	}
	return l.LastSteering()
}
