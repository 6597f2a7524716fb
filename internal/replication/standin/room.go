package standin

import (
	"context"
	"errors"
	"math"
)

// A gauged keeper can say how much more it would take.
type gauged interface {
	Room(context.Context) (int64, error)
}

// assumedRoom is for a keeper that can't, such as a service of 1.3.0.
const assumedRoom = 256 << 20

// RoomOf returns about how many more bytes a keeper would take.
func RoomOf(ctx context.Context, k Keeper) (int64, error) {
	if g, ok := k.(gauged); ok {
		if room, err := g.Room(ctx); !errors.Is(err, ErrInvalid) {
			return room, err
		}
	}
	return assumedRoom, nil
}

// Room is what both the budget and the disk allow.
func (f *Folder) Room(context.Context) (int64, error) {
	used, budget := f.Usage()
	return max(0, min(budget-used, f.roomOnDisk())), nil
}

// roomOnDisk is below zero if others have taken some of what the folder leaves free.
func (f *Folder) roomOnDisk() int64 {
	usage, err := f.fs.GetDiskUsage(f.dir)
	if err != nil { // a disk in memory has no size
		return math.MaxInt64 / 2
	}
	left := int64(min(usage.TotalBytes/10, mostLeftFree))
	if f.neighbour != nil {
		left += f.neighbour()
	}
	return int64(usage.AvailBytes) - left
}

// ShareDisk comes before its first use. It then also leaves free what needs says that a neighbour does.
func (f *Folder) ShareDisk(needs func() int64) { f.neighbour = needs }

func (send remote) Room(ctx context.Context) (int64, error) {
	a, err := send.ask(ctx, message{kind: askRoom})
	return int64(min(a.number, math.MaxInt64)), err
}

func (k *sealed) Room(ctx context.Context) (int64, error) { return RoomOf(ctx, k.Keeper) }
