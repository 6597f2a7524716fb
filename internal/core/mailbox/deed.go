package mailbox

// Deed is one thing that a delivery or a client's command has done, for the mail log. It is never stored.
type Deed struct {
	Verb     Verb
	From, To Place // either may be none
	// Origin is the folder of another account from which a message was copied or moved, for one that is Added.
	Origin  Place
	Content ContentID // zero for a folder, like Size
	Size    int64
}

// Place is a folder's name, and its special use.
type Place struct{ Name, Use string }

// Verb is a kind of Deed, in the log's words.
type Verb string

// The verbs.
const (
	Added          Verb = "saved"
	Copied         Verb = "copied"
	Moved          Verb = "moved"
	MovedAway      Verb = "moved to another account"
	FlaggedDeleted Verb = "flagged as deleted"
	Expunged       Verb = "expunged"
	FolderRenamed  Verb = "renamed a folder"
	FolderDeleted  Verb = "deleted a folder"
	RightsSet      Verb = "set rights" // To is whose, and what they are now
)

// Name is how people name a message: in LMTP's 250, in the mail log, and to commands. It
// is the same on both sides, for every copy and for a retry, and IMAP's EMAILID begins with it.
func (c ContentID) Name() string { return "M" + c.String()[:20] }
