package config

import (
	"path/filepath"
	"slices"
)

func (c *Config) locateVolumes(dir string) {
	for _, paths := range [][]string{c.Volumes, c.ColdVolumes} {
		for i, path := range paths {
			if filepath.IsAbs(path) {
				paths[i] = filepath.Clean(path)
			} else if path != "" {
				paths[i] = filepath.Join(dir, path)
			}
		}
	}
}

func within(dir, path string) bool {
	rest, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(rest)
}

// volumes keeps each out of the data folder and the others, so that any one disk can be replaced by itself.
func (k *checker) volumes(c *Config) {
	k.want(c.VolumeGrace.Duration > 0, "volume_grace", "must be above 0")
	k.want(c.ColdAfter.Duration > 0, "cold_after", "must be above 0")
	data, all := filepath.Clean(c.Data), slices.Concat(c.Volumes, c.ColdVolumes)
	k.want(!slices.Contains(c.ColdVolumes, data), "cold_volumes", "has the data folder, whose disk every answer waits for")
	for i, path := range all {
		key := "volumes"
		if i >= len(c.Volumes) {
			key = "cold_volumes"
		}
		around := func(dir string) bool { return dir != path && within(dir, path) }
		k.want(path != "", key, "has an empty path")
		k.want(!slices.Contains(all[:i], path), key, "has "+path+" twice")
		k.want(!around(data) && !slices.ContainsFunc(all, around), key, "has "+path+", which lies inside the data folder or another volume")
	}
}
