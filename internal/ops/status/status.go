// Package status says how a pair stands: to people, to monitors and to Prometheus.
// The JSON names are a contract; docs/monitoring.md lists them.
package status

import (
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/replication/machines"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Seconds is a length of time.
type Seconds float64

func seconds(d time.Duration) Seconds { return Seconds(d.Round(time.Microsecond).Seconds()) }

// String is as exact as a person needs.
func (s Seconds) String() string {
	d := time.Duration(float64(s) * float64(time.Second))
	switch {
	case d < 10*time.Millisecond:
		return d.Round(100 * time.Microsecond).String()
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

// Side is what one server says of itself.
type Side struct {
	Side string `json:"side"`
	// Error says why it could not be asked. All that follows is then unknown.
	Error   string  `json:"error,omitempty"`
	Version string  `json:"version"`
	Uptime  Seconds `json:"uptime_seconds"`

	Linked   bool    `json:"linked"`
	For      Seconds `json:"for_seconds"` // linked, or apart
	Trouble  string  `json:"trouble,omitempty"`
	CopyOnly bool    `json:"copy_only"` // apart, as the network is bad, but mail crosses it
	// Unready is what a fleet's side waits for before it has any account, or "".
	Unready string `json:"unready"`
	// Ready says that it answers IMAP, and Refilling that it does so only for accounts that its peer has sent.
	Ready      bool `json:"ready"`
	Refilling  bool `json:"refilling"`
	Rebuilding bool `json:"rebuilding"` // its disk, or its peer's
	// Unrebuilt is the share of its messages whose records it has yet to send to that disk.
	Unrebuilt float64 `json:"unrebuilt"`

	// A catch-up has two clocks. The pair is Current once every mailbox is right on both sides, and CaughtUp, or safe, once their
	// bodies are on both disks too. Each time counts from when the sides linked, and is 0 until then.
	Current      bool    `json:"current"`
	CurrentAfter Seconds `json:"current_after_seconds"`
	CaughtUp     bool    `json:"caught_up"`
	SafeAfter    Seconds `json:"safe_after_seconds"`
	// OnlyDeletedLeft says that it will be CaughtUp once it has copied the peer's deleted mail. DeletedFor is how long it has been at that.
	OnlyDeletedLeft bool    `json:"only_deleted_left"`
	DeletedFor      Seconds `json:"deleted_for_seconds"`

	// PeerBehind is the age of the oldest new work that the peer has yet to confirm. While PeerKeepsUp, clients wait for the peer's disk.
	// PeerLags is the same over time: see pace.
	PeerBehind  Seconds `json:"peer_behind_seconds"`
	PeerKeepsUp bool    `json:"peer_keeps_up"`
	PeerLags    bool    `json:"peer_lags"`

	// Awaited is the messages that are listed here, but whose bodies are on the peer's disk only.
	Awaited int64 `json:"bodies_awaited"`
	// DamagedFor is how long it has been fetching damaged ones, or a dead volume's, which are among those.
	DamagedFor Seconds `json:"damaged_for_seconds"`
	// Unfilled is the accounts that it can't serve without its peer, as their rebuild has yet to bring all their bodies.
	Unfilled int64 `json:"accounts_unfilled"`
	// Ahead is the accounts in which clients have seen numbers that the peer is not known to have stored.
	Ahead int64 `json:"accounts_ahead"`
	// Aside is the accounts that could not be joined, and are being tried again.
	Aside      int      `json:"accounts_set_aside"`
	AsideNames []string `json:"set_aside_names,omitempty"` // the first few

	// MetadataDamaged lasts until the peer has rebuilt the side, and MetadataSetAside until the operator deletes what was damaged.
	MetadataDamaged  bool `json:"metadata_damaged"`
	MetadataSetAside bool `json:"metadata_set_aside"`
	// RecordsLost says that the recovery could not read everything. It too lasts until the rebuild.
	RecordsLost bool `json:"records_lost"`

	// Machine is what the other side calls it, until it is started again. Refused are the machines that it is turning away.
	Machine string             `json:"machine"`
	Refused []machines.Refused `json:"refused_machines"`

	// Seat is there once it holds its pair's record.
	Seat Seat `json:"seat,omitzero"`

	// Each of these three defers deliveries.
	StandingBy bool `json:"standing_by"` // the other side has turned it away
	AwaitsDisk bool `json:"awaits_disk"` // its data folder is empty, though it has had mail
	Replaced   bool `json:"replaced"`    // by another machine
	// HandedOver says that it has been replaced, and that both of the pair's disks have its mail.
	HandedOver bool `json:"handed_over"`
	machines.Wipe
	// Retiring says that it is sending its clients away to retire. One that has Retired is Replaced too.
	Retiring bool `json:"retiring"`
	Retired  bool `json:"retired"`
	// PeerRetired says that a new machine in its peer's place would change no UID.
	PeerRetired bool `json:"peer_retired"`
	// Late says that its disk may have mail that the pair lost in a gap, and has yet to offer it all.
	Late bool `json:"late"`
	// WitnessClear says that replacing its disk now would change no UID.
	WitnessClear bool `json:"witness_clear"`
	PeerGone     bool `json:"peer_declared_gone"`

	NearLimit *NearLimit `json:"uid_limit"`
	// UIDGap is what the loss of its peer would leave in a quiet folder, if somebody vouches. It is 0 while that would be millions in any case.
	UIDGap uint64 `json:"uid_gap"`
	// Registrar names the pair's, once that has enrolled it.
	Registrar string `json:"registrar"`

	Backlog Backlog  `json:"backlog"`
	CatchUp *CatchUp `json:"catch_up,omitempty"` // of this side's backlog
	Rate    float64  `json:"deliveries_per_second"`
	Lag     Seconds  `json:"lag_seconds"`

	Duplicates int64 `json:"duplicates_dropped"` // since the start

	Stored   int64   `json:"stored_bytes"`
	Growth   float64 `json:"stored_bytes_per_second"`
	DiskFull bool    `json:"disk_full"`
	Stalled  Seconds `json:"disk_stalled_seconds"`
	// DiskUsed is the share in use of the file system, as df counts it, or of disk_budget if that is more. It is nil if unknown.
	DiskUsed       *float64 `json:"disk_used"`
	DiskNearlyFull bool     `json:"disk_nearly_full"`
	// Volumes begins with the data folder. It is empty if all mail is there.
	Volumes []Volume `json:"volumes,omitempty"`
	// RefillBytes is what the peer has yet to send of a dead volume's mail. RefillStuck says that such mail has no volume, or no room, to go to.
	RefillBytes    int64   `json:"refill_bytes"`
	RefillMessages int64   `json:"refill_messages"`
	RefillFor      Seconds `json:"refill_for_seconds"`
	RefillStuck    bool    `json:"refill_stuck"`

	Deleted Deleted `json:"deleted_mail"`
	Scrub   Scrub   `json:"scrub"`
	// OffsiteBehind is the age of what an off-site copy has of this side. It is nil if there is none.
	OffsiteBehind *Seconds `json:"offsite_behind_seconds"`
	// OffsiteUpkeepFails says that its follower can't prune it, or renew its locks.
	OffsiteUpkeepFails bool `json:"offsite_upkeep_fails"`
	// OffsiteLacksPeer says that it has no copy of the other side from the last hour.
	OffsiteLacksPeer bool `json:"offsite_lacks_peer"`
	// OffsiteUnfinished says that a follower has called, and has yet to finish its first copy of this side.
	OffsiteUnfinished bool `json:"offsite_unfinished"`
	// OffsiteDamagedUntil is the last time in its history that may not be restored whole, if any is known.
	OffsiteDamagedUntil time.Time `json:"offsite_damaged_until,omitzero"`

	// LostBodies can't be had from either side, or are damaged here while the peer is away. DamagedBodies are being fetched from it.
	LostBodies    int64    `json:"lost_bodies"`
	DamagedBodies int64    `json:"damaged_bodies"`
	LossAccounts  int      `json:"loss_accounts"`                // how many have either
	LossNames     []string `json:"loss_account_names,omitempty"` // the first few
	// The accounts that have mail in quarantine, and the first few.
	Quarantines     int      `json:"quarantine_accounts"`
	QuarantineNames []string `json:"quarantine_account_names,omitempty"`
	// The accounts that it refuses to serve without its peer, as their import has not ended, and the first few.
	Importing      int      `json:"importing_accounts"`
	ImportingNames []string `json:"importing_account_names,omitempty"`
	// Gaps are the events at which mail may have gone missing, until the operator acknowledges them.
	Gaps []replica.Gap `json:"gaps"`
	repair.LostDisk
	// Checking says that the counts may be too low, for a moment after the start or after damage is found.
	Checking bool `json:"checking,omitempty"`

	// Warnings are of secrets that lie open. They leave the pair's health as it is, since mail is safe and flows.
	Warnings []string `json:"warnings,omitempty"`
	// Keys names the pair's key without giving it away. During a rotation it has the new one, and then the old.
	Keys []string `json:"keys,omitempty"`

	Accounts []auth.Trouble  `json:"account_troubles"`
	Findings []Finding       `json:"findings,omitempty"`
	StandIn  *lodging.Status `json:"stand_in,omitempty"`

	History []Sample `json:"history,omitempty"` // a second apart, oldest first
}

// Serves reports whether a client can open any account.
func (s Side) Serves() bool { return s.Ready && (s.Linked || !s.Refilling) }

// NeedsPeer reports whether it refuses some or all accounts until its peer is back, or the operator says that it won't be.
func (s Side) NeedsPeer() bool { return !s.Serves() || !s.Linked && s.Unfilled > 0 }

// DiskStalls reports whether its disk has got nothing done for longer than clients should wait.
func (s Side) DiskStalls() bool { return s.Stalled > stalledAfter }

// outruns reports whether it is answering clients without waiting for its peer's disk, though the two are linked.
func (s Side) outruns() bool { return s.Linked && !s.PeerKeepsUp }

// Backlog is what the peer has not stored yet. It has a message once it has the body too.
type Backlog struct {
	Accounts int64   `json:"accounts"`
	Changes  int64   `json:"changes"`
	Messages int64   `json:"messages"` // on this disk only
	Bytes    int64   `json:"bytes"`
	Oldest   Seconds `json:"oldest_seconds"` // at most
	Account  string  `json:"oldest_account,omitempty"`
}

// NearLimit is the folder that is nearest to a new UIDVALIDITY, for having had so many UIDs that the peer doesn't know of.
type NearLimit struct {
	Used    float64 `json:"used"` // from 0.5 to 1
	Account string  `json:"account,omitempty"`
	Folder  string  `json:"folder,omitempty"`
}

// CatchUp is how far a backlog has crossed.
type CatchUp struct {
	Done float64 `json:"done"`                  // from 0 to 1
	ETA  Seconds `json:"eta_seconds,omitempty"` // 0 if there is no telling yet
	Idle Seconds `json:"idle_seconds"`          // since anything last crossed
}

// Sample is one second of a side's life.
type Sample struct {
	Rate     float64 `json:"rate"`
	Lag      Seconds `json:"lag"`
	Messages int64   `json:"messages"`
	Linked   bool    `json:"linked"`

	at                                time.Time
	deliveries, work, stored, crossed int64
}

// Health is also the exit code that Nagios and its heirs expect.
type Health int

// The healths, from best to worst. Unknown is for a check that could not be made at all.
const (
	OK Health = iota
	Warning
	Critical
	Unknown
)

func (h Health) String() string { return [...]string{"OK", "WARNING", "CRITICAL", "UNKNOWN"}[h] }

// Pair is both sides, and what to make of them.
type Pair struct {
	Name     string    `json:"name,omitempty"` // in a fleet
	Health   Health    `json:"health"`
	State    State     `json:"state"`
	Problems []Problem `json:"problems"` // worst first
	Notes    []Note    `json:"notes"`    // they leave Health as it is
	CatchUp  *CatchUp  `json:"catch_up,omitempty"`
	Sides    [2]Side   `json:"sides"`
	// OnlyDeletedLeft says that it is CatchingUp, though all live mail is on both disks.
	OnlyDeletedLeft bool `json:"only_deleted_left"`
}

// Counts reports whether a side's backlog is all the mail that only it has. It isn't while the other's disk is gone, old or empty,
// as a rebuild queues only a few accounts at a time.
func (p Pair) Counts(side mailbox.Side) bool {
	s, peer := p.Sides[side], p.Sides[side.Peer()]
	peerLacksMore := s.PeerGone || s.Rebuilding || peer.Refilling
	return s.Error == "" && !peerLacksMore
}

// State is a pair's condition in a word.
type State string

// The states.
const (
	Linked     State = "linked"
	CatchingUp State = "catching up"
	Rebuilding State = "rebuilding"
	Apart      State = "apart"
	Down       State = "down" // no side answers
)

// Problem says what is wrong, and what to do.
type Problem struct {
	Health Health `json:"health"`
	Text   string `json:"text"`
}
