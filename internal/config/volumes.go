package config

import (
	"path/filepath"
	"slices"
)

func (c *Config) locateVolumes(dir string) {
	for i, path := range c.Volumes {
		if filepath.IsAbs(path) {
			c.Volumes[i] = filepath.Clean(path)
		} else if path != "" {
			c.Volumes[i] = filepath.Join(dir, path)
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
	data := filepath.Clean(c.Data)
	for i, path := range c.Volumes {
		around := func(dir string) bool { return dir != path && within(dir, path) }
		k.want(path != "", "volumes", "has an empty path")
		k.want(!slices.Contains(c.Volumes[:i], path), "volumes", "has "+path+" twice")
		k.want(!around(data) && !slices.ContainsFunc(c.Volumes, around), "volumes", "has "+path+", which lies inside the data folder or another volume")
	}
}
