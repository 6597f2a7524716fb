package ledger

import "twinbox.dev/twinbox/internal/core/mailbox"

// A delivery is filed by an account's scripts, names and rights. Most lines of the log change none of those,
// so a side that knows where the peer's last such line is needn't wait for the others.

// Steers reports whether a change may decide where later mail is filed. What is about neither a message nor a memo counts.
func (ch *Change) Steers() bool {
	return !ch.AboutMessage() && (ch.Note == nil || ch.Note.Kind != mailbox.Memo)
}

// noteSteering comes before Own is moved on to a line of ours.
func (h *Head) noteSteering(ch *Change) {
	if h.AfterSteering = h.LastSteering() + 1; ch.Steers() {
		h.AfterSteering = ch.Seq + 1
	}
}

// LastSteering returns our last line that Steers. Of a log that an earlier release has written, any line may.
func (h *Head) LastSteering() uint64 { return min(h.AfterSteering-1, h.Own) }
