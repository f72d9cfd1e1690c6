// Package zone parses a node's failure domains: nested labels such as eu-west/a, and optionally a last one such as machine=db7.
package zone

import "strings"

const separator, machinePrefix = "/", "machine="

// AppendMachine returns the path of machine in the zone path. Either may be empty.
func AppendMachine(path, machine string) string {
	switch {
	case machine == "":
		return path
	case path == "":
		return machinePrefix + machine
	}
	return path + separator + machinePrefix + machine
}

// TrimMachine returns path without its machine label.
func TrimMachine(path string) string {
	start := strings.LastIndex(path, separator) + 1
	if !strings.HasPrefix(path[start:], machinePrefix) {
		return path
	}
	return path[:max(start-1, 0)]
}

// GetMachine returns a name that only the nodes of one machine share, or "" if path has no machine label.
func GetMachine(path string) string {
	if TrimMachine(path) == path {
		return ""
	}
	return path
}

// ListZones returns the zones that contain path, the outermost first, without its machine. All nodes without a zone share the zone "".
func ListZones(path string) (zones []string) {
	path = TrimMachine(path)
	for index := range len(path) {
		if strings.HasPrefix(path[index:], separator) {
			zones = append(zones, path[:index])
		}
	}
	return append(zones, path)
}

// Contains reports whether path is outer, or is nested in it.
func Contains(outer, path string) bool {
	rest, hasPrefix := strings.CutPrefix(path, outer)
	return hasPrefix && (rest == "" || strings.HasPrefix(rest, separator))
}
