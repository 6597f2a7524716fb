package server

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/amount"
)

// SurveyVolumes says what a server would find at its start.
func SurveyVolumes(c *config.Config) (*volume.Set, error) {
	return store.SurveyVolumes(store.Options{FS: vfs.Default, Dir: c.Data, Volumes: c.Volumes, Cold: c.ColdVolumes, ColdAfter: c.ColdAfter.Duration, Witness: c.Witness, Side: c.Side()})
}

// checkVolumes has a line for each, unless all is in the data folder.
func (s *Server) checkVolumes() (notes []string, _ error) {
	volumes, err := SurveyVolumes(s.config)
	switch {
	case err != nil && len(s.config.Volumes)+len(s.config.ColdVolumes) == 0:
		return nil, nil // checkKind has the data folder's troubles
	case errors.Is(err, fs.ErrPermission):
		return []string{"this user can't check the volumes: " + err.Error()}, nil
	case err != nil:
		return nil, err
	case len(volumes.All) == 1:
		return nil, volumes.Err()
	}
	for i, v := range volumes.All {
		notes = append(notes, describeVolume(v, volumes.All[:i]))
	}
	return notes, volumes.Err()
}

func describeVolume(v *volume.Volume, earlier []*volume.Volume) string {
	var text string
	switch isData, active := len(earlier) == 0, v.State() == volume.Active; {
	case isData && active:
		text = "data folder %s has the metadata, and takes mail"
	case isData && v.Blank():
		text = "data folder %s has only the metadata"
	case isData:
		text = "data folder %s has the metadata, and its mail moves to the volumes"
	case v.State() == volume.Missing:
		return fmt.Sprintf("volume %s is missing: the server goes on without it, and gives it up unless it is mounted in time", v.Path)
	case v.State() == volume.Dead:
		return fmt.Sprintf("volume %s is dead: take it out of `volumes`, or mount an empty disk there and run `twinbox volume accept`", v.Path)
	case !active:
		text = "volume %s is retiring: its mail moves to the others"
	case v.Blank():
		text = "volume %s is empty, and has no label yet"
	case v.Cold:
		text = "volume %s takes old mail"
	default:
		text = "volume %s takes mail"
	}
	text = fmt.Sprintf(text, v.Path)
	usage, err := vfs.Default.GetDiskUsage(v.Path)
	if err != nil {
		return text
	}
	text += fmt.Sprintf("; %s of %s free", amount.Size(int64(usage.AvailBytes)), amount.Size(int64(usage.TotalBytes)))
	device := disk.Device(vfs.Default, v.Path)
	i := slices.IndexFunc(earlier, func(other *volume.Volume) bool { return disk.Device(vfs.Default, other.Path) == device })
	switch {
	case i >= 0:
		text += ", on the same file system as " + earlier[i].Path
	case device == disk.Device(vfs.Default, "/"):
		text += ", on the root file system"
	}
	return text
}

// cacheNotes says so if the cache can't have the size that is asked for.
func (s *Server) cacheNotes() []string {
	wanted := int64(s.config.CacheSize)
	size := store.CacheSize(wanted)
	if size >= wanted {
		return nil
	}
	return []string{fmt.Sprintf("cache_size is cut to %s, to fit this container's or service's limit on memory", amount.Size(size))}
}
