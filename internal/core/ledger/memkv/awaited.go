package memkv

import (
	"encoding/binary"
	"fmt"

	"twinbox.dev/twinbox/internal/core/ledger"
)

const (
	awaitedKey   = "V" // way -> Due
	watermarkKey = "W" // way -> a number
	manifestKey  = "X" // position -> Manifest
)

var (
	awaitedKeys   = [ledger.Ways]string{awaitedKey + "in", awaitedKey + "out"}
	watermarkKeys = [ledger.Ways]string{watermarkKey + "in", watermarkKey + "out"}
)

// Watermark implements ledger.KV.
func (kv *KV) Watermark(way ledger.Way) uint64 {
	n, _ := binary.Uvarint(kv.Get([]byte(watermarkKeys[way])))
	return n
}

func (kv *KV) checkUnderWay(way ledger.Way, catchUp uint64) {
	if catchUp != kv.Watermark(way)+1 {
		kv.Fail(fmt.Errorf("catch-up %d is not the one after %d", catchUp, kv.Watermark(way)))
	}
}

// QueueAwaited implements ledger.KV.
func (kv *KV) QueueAwaited(way ledger.Way, catchUp uint64, was, now *ledger.Due) {
	kv.checkUnderWay(way, catchUp)
	kv.queue(awaitedKeys[way], was, now)
}

// Await implements ledger.KV.
func (kv *KV) Await(catchUp, position uint64, m ledger.Manifest) {
	kv.checkUnderWay(ledger.In, catchUp)
	if len(kv.write(fmt.Sprint(manifestKey, position), append([]byte{}, m...))) > 0 {
		kv.Fail(fmt.Errorf("the manifest at %d was overwritten", position))
	}
}

// Manifests returns those of the catch-up that is under way.
func (kv *KV) Manifests() (all []ledger.Manifest) {
	for _, key := range kv.Keys(manifestKey) {
		all = append(all, kv.Get([]byte(key)))
	}
	return all
}

// Awaits reports whether any of the account's bodies have yet to pass a watermark.
func (kv *KV) Awaits(way ledger.Way) bool { return kv.Get([]byte(awaitedKeys[way])) != nil }

// RaiseWatermark ends that catch-up, one way.
func (kv *KV) RaiseWatermark(way ledger.Way) {
	kv.write(watermarkKeys[way], binary.AppendUvarint(nil, kv.Watermark(way)+1))
	kv.write(awaitedKeys[way], nil)
	if way == ledger.In {
		kv.DeleteRange([]byte(manifestKey), []byte(manifestKey+"\xff"))
	}
}
