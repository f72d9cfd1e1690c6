// Package version identifies the build.
package version

import "runtime/debug"

// release is set by scripts/release, through the linker.
var release string

// GetVersion returns the release name, or else the module version that Go recorded.
func GetVersion() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
