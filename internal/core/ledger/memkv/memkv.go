// Package memkv is a ledger.KV in memory, for tests and the simulator. It can lose
// what was not synced, and it checks that the ledger keeps its side of the contract.
package memkv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strings"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Links, the queue and reminders are kept as keys too, so that a crash undoes
// them with the rest. The ledger's own keys start with a small letter.
const (
	binKey        = "B" // -> BinSummary
	behindKey     = "D"
	awaitedBinKey = "F" // content
	retainedKey   = "K" // identity, content
	guestKey      = "G" // who, folder
	handoffKey    = "H" // identity
	importKey     = "I"
	linkKey       = "L" // identity -> content
	postKey       = "P" // identity
	queueKey      = "Q" // -> Backlog
	reminderKey   = "R" // age, key
)

// KV is one account's keys. The zero value is empty.
type KV struct {
	items []item // by key
	undo  []item // what each write since the last sync replaced
	steps []int  // the length of undo after each of those steps
	err   error
}

// item has a nil value if the key is absent.
type item struct {
	key   string
	value []byte
}

func (kv *KV) find(key string) (int, bool) {
	return slices.BinarySearchFunc(kv.items, key, func(it item, key string) int { return strings.Compare(it.key, key) })
}

func (kv *KV) swap(it item) (old item) {
	i, found := kv.find(it.key)
	old.key = it.key
	switch {
	case found && it.value == nil:
		old = kv.items[i]
		kv.items = slices.Delete(kv.items, i, i+1)
	case found:
		old, kv.items[i] = kv.items[i], it
	case it.value != nil:
		kv.items = slices.Insert(kv.items, i, it)
	}
	return old
}

func (kv *KV) write(key string, value []byte) (old []byte) {
	kv.undo = append(kv.undo, kv.swap(item{key, value}))
	return kv.undo[len(kv.undo)-1].value
}

// Get implements ledger.KV.
func (kv *KV) Get(key []byte) []byte {
	if i, found := kv.find(string(key)); found {
		return kv.items[i].value
	}
	return nil
}

// GetAll implements ledger.KV.
func (kv *KV) GetAll(keys [][]byte) (values [][]byte) {
	for _, key := range keys {
		values = append(values, bytes.Clone(kv.Get(key)))
	}
	return values
}

// Scan implements ledger.KV.
func (kv *KV) Scan(from, to []byte, visit func(key, value []byte) bool) {
	first, _ := kv.find(string(from))
	end, _ := kv.find(string(to))
	for _, it := range slices.Clone(kv.items[first:end]) {
		if !visit([]byte(it.key), it.value) {
			return
		}
	}
}

// Set implements ledger.KV.
func (kv *KV) Set(key, value []byte) { kv.write(string(key), append([]byte{}, value...)) }

// Delete implements ledger.KV.
func (kv *KV) Delete(key []byte) { kv.write(string(key), nil) }

// DeleteRange implements ledger.KV.
func (kv *KV) DeleteRange(from, to []byte) {
	kv.Scan(from, to, func(key, _ []byte) bool {
		kv.Delete(key)
		return true
	})
}

// Link implements ledger.KV.
func (kv *KV) Link(content mailbox.ContentID, id mailbox.ID) {
	if kv.write(linkKey+string(id[:]), content[:]) != nil {
		kv.Fail(fmt.Errorf("message %v was linked twice", id))
	}
}

// LinkAll implements ledger.KV.
func (kv *KV) LinkAll(references []ledger.Reference) {
	for _, r := range references {
		kv.Link(r.Content, r.Message)
	}
}

// Unlink implements ledger.KV.
func (kv *KV) Unlink(content mailbox.ContentID, id mailbox.ID) {
	if !bytes.Equal(kv.write(linkKey+string(id[:]), nil), content[:]) {
		kv.Fail(fmt.Errorf("message %v was not linked to the body that it let go", id))
	}
}

// Retain implements ledger.KV.
func (kv *KV) Retain(content mailbox.ContentID, id mailbox.ID, retained bool) {
	kv.list(retainedKey+string(id[:])+string(content[:]), retained)
}

// Release implements ledger.KV.
func (kv *KV) Release(r ledger.Reference, retained bool) {
	if retained {
		kv.Retain(r.Content, r.Message, false)
	} else {
		kv.Unlink(r.Content, r.Message)
	}
}

// ListImporting implements ledger.KV.
func (kv *KV) ListImporting(listed bool) { kv.list(importKey, listed) }

// ListBinBehind implements ledger.KV.
func (kv *KV) ListBinBehind(listed bool) { kv.list(behindKey, listed) }

// AwaitBinned implements ledger.KV.
func (kv *KV) AwaitBinned(bodies []ledger.AwaitedBody) {
	for _, b := range bodies {
		kv.write(awaitedBinKey+string(b.Content[:]), []byte{})
	}
}

// AwaitsBinned reports whether that has been called for a body.
func (kv *KV) AwaitsBinned(content mailbox.ContentID) bool {
	return kv.Get([]byte(awaitedBinKey+string(content[:]))) != nil
}

// ListBin implements ledger.KV.
func (kv *KV) ListBin(was, now ledger.BinSummary) {
	encode := func(b ledger.BinSummary) []byte {
		if b == (ledger.BinSummary{}) {
			return nil
		}
		return fmt.Append(nil, b)
	}
	if !bytes.Equal(kv.write(binKey, encode(now)), encode(was)) {
		kv.Fail(fmt.Errorf("the bin was not listed as %+v", was))
	}
}

// Post implements ledger.KV.
func (kv *KV) Post(id mailbox.ID, waiting bool) { kv.list(postKey+string(id[:]), waiting) }

// Handoff implements ledger.KV.
func (kv *KV) Handoff(id mailbox.ID, _ string, waiting bool) {
	kv.list(handoffKey+string(id[:]), waiting)
}

// Share implements ledger.KV.
func (kv *KV) Share(who string, f mailbox.FolderID, shared bool) {
	kv.list(fmt.Sprint(guestKey, who, " ", f), shared)
}

func (kv *KV) list(key string, listed bool) {
	var value []byte
	if listed {
		value = []byte{}
	}
	if was := kv.write(key, value) != nil; was == listed {
		kv.Fail(fmt.Errorf("%q was listed, or taken off the list, twice", key))
	}
}

// Posts returns the messages that wait for the relay.
func (kv *KV) Posts() []mailbox.ID { return kv.listed(postKey) }

// Handoffs returns those that are on their way to other accounts.
func (kv *KV) Handoffs() []mailbox.ID { return kv.listed(handoffKey) }

func (kv *KV) listed(prefix string) (ids []mailbox.ID) {
	for _, key := range kv.Keys(prefix) {
		ids = append(ids, mailbox.ID([]byte(key[len(prefix):])))
	}
	return ids
}

// Shares returns how many entries of access lists are listed.
func (kv *KV) Shares() int { return len(kv.Keys(guestKey)) }

// Queue implements ledger.KV.
func (kv *KV) Queue(was, now *ledger.Due) { kv.queue(queueKey, was, now) }

func (kv *KV) queue(key string, was, now *ledger.Due) {
	encode := func(b *ledger.Due) []byte {
		if b == nil {
			return nil
		}
		return codec.Append([]byte{}, b) // never nil, even for a backlog of nothing
	}
	if !bytes.Equal(kv.write(key, encode(now)), encode(was)) {
		kv.Fail(fmt.Errorf("the account was not queued as %+v", was))
	}
	if now != nil && (now.Changes < 0 || now.Messages < 0 || now.Bytes < 0) {
		kv.Fail(fmt.Errorf("the backlog is negative: %+v", *now))
	}
}

// Remind implements ledger.KV.
func (kv *KV) Remind(age ledger.Age, key []byte) {
	kv.write(string(append(binary.BigEndian.AppendUint64([]byte(reminderKey), uint64(age)), key...)), []byte{})
}

// Fail implements ledger.KV.
func (kv *KV) Fail(err error) {
	if kv.err == nil {
		kv.err = err
	}
}

// Commit ends a step. It returns the first failure, if there has been one.
func (kv *KV) Commit() error {
	if n := len(kv.steps); n == 0 && len(kv.undo) > 0 || n > 0 && len(kv.undo) > kv.steps[n-1] {
		kv.steps = append(kv.steps, len(kv.undo))
	}
	return kv.err
}

// Sync makes every step durable.
func (kv *KV) Sync() { kv.undo, kv.steps = kv.undo[:0], kv.steps[:0] }

// Unsynced returns how many steps a crash could lose.
func (kv *KV) Unsynced() int { return len(kv.steps) }

// Survivor returns a copy as a crash would leave it that spared so many unsynced steps.
func (kv *KV) Survivor(spared int) *KV {
	left, kept := &KV{items: slices.Clone(kv.items)}, 0
	if spared > 0 {
		kept = kv.steps[spared-1]
	}
	for _, it := range slices.Backward(kv.undo[kept:]) {
		left.swap(it)
	}
	return left
}

// Keys returns the keys that have a prefix.
func (kv *KV) Keys(prefix string) (keys []string) {
	for _, it := range kv.under(prefix) {
		keys = append(keys, it.key)
	}
	return keys
}

// under returns the items that have a prefix, which last until the next write.
func (kv *KV) under(prefix string) []item {
	first, _ := kv.find(prefix)
	rest := kv.items[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i].key, prefix) })]
}

// Marked reports whether the account is queued with a live mark.
func (kv *KV) Marked() bool {
	var due ledger.Due
	_ = codec.Decode(kv.Get([]byte(queueKey)), &due) // it has never left memory
	return due.Marked
}

// Queued reports whether the account is in the queue of dirty accounts.
func (kv *KV) Queued() bool {
	return kv.Get([]byte(queueKey)) != nil || kv.Awaits(ledger.In) || kv.Awaits(ledger.Out)
}

// Linked reports whether a message holds on to a body.
func (kv *KV) Linked(id mailbox.ID) bool { return kv.Get(append([]byte(linkKey), id[:]...)) != nil }

// Contents returns the bodies that messages hold on to.
func (kv *KV) Contents() (all []mailbox.ContentID) {
	links := kv.under(linkKey)
	all = slices.Grow(all, len(links))
	for _, link := range links {
		all = append(all, mailbox.ContentID(link.value))
	}
	return all
}

// Content returns the body that a message holds on to, if it does.
func (kv *KV) Content(id mailbox.ID) (content mailbox.ContentID) {
	copy(content[:], kv.Get(append([]byte(linkKey), id[:]...)))
	return content
}

// Links returns how many messages hold on to a body.
func (kv *KV) Links() int { return len(kv.under(linkKey)) }

// Due removes the reminders that date from before, and returns their keys.
func (kv *KV) Due(before ledger.Age) (keys [][]byte) {
	for _, key := range kv.Keys(reminderKey) {
		if rest := []byte(key[len(reminderKey):]); ledger.Age(binary.BigEndian.Uint64(rest)) <= before {
			kv.write(key, nil)
			keys = append(keys, rest[8:])
		}
	}
	return keys
}
