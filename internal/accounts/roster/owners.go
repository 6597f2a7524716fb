package roster

import "maps"

// Owners returns the key of each name that had an account when the side last ran.
func (f Files) Owners() (map[string]string, error) {
	known, err := f.readNames()
	return maps.Collect(known.all), err
}
