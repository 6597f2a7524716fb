package mailbox

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Refusals of a client's request. Nothing was changed.
var (
	ErrNoFolder  = errors.New("no such folder")
	ErrExists    = errors.New("a folder of that name exists")
	ErrGone      = errors.New("the folder was deleted, or has a new UIDVALIDITY")
	ErrExpunged  = errors.New("some of the messages no longer exist")
	ErrInUse     = errors.New("another session is changing that; try again")
	ErrCannot    = errors.New("that can't be done to this folder")
	ErrLongName  = errors.New("the folder name, or that of a folder in it, would be too long")
	ErrLimit     = errors.New("too many folders or keywords")
	ErrOverQuota = errors.New("the account is over its quota")

	ErrMovedApart = errors.New("the other server has already moved some of the messages; they will leave this folder when the servers meet")
	ErrLostMail   = errors.New("the folder has mail that can't be read; an administrator must first repair it or give it up, with `twinbox loss`")
)

// Ref names a folder together with the numbering that a session knows it by.
type Ref struct {
	Folder   FolderID
	Validity uint32
}

// FlagOp is how a STORE treats the flags that it lists.
type FlagOp uint8

// The three forms of STORE.
const (
	SetFlags FlagOp = iota
	AddFlags
	RemoveFlags
)

// FlagChange is a STORE.
type FlagChange struct {
	Op    FlagOp
	Flags []string
	// A conditional change passes over each message that changed after UnchangedSince.
	Conditional    bool
	UnchangedSince ModSeq
	Quota          int64 // bytes, which new keywords count against; 0 is no limit
	// Lacks is the rights that the client lacks. The flags that they cover stay as they are.
	Lacks Rights
	// Asked is the follower's stamp, if it has left the change to the leader. See package protocol's ask.go.
	Asked Stamp
}

// MakesRanges reports whether the change is of a kind that costs little for each message, if they are many. See package merge's ranges.go.
func (f *FlagChange) MakesRanges() bool {
	return !f.Conditional && KeywordBytes(f.Flags...) == 0 && (f.Op != RemoveFlags || !FindNames(f.Flags).Has(Deleted))
}

// Code implements codec.Record.
func (f *FlagChange) Code(c *codec.Coder) {
	codec.Int(c, 1, &f.Op)
	codec.Strings(c, 2, &f.Flags)
	codec.Bool(c, 3, &f.Conditional)
	codec.Int(c, 4, &f.UnchangedSince)
	codec.Int(c, 5, &f.Quota)
	codec.Int(c, 6, &f.Lacks)
	codec.Int(c, 7, &f.Asked)
}
