// Package version identifies the build.
package version

import (
	"fmt"
	"runtime/debug"
)

// Release is the number of the release that this source is, or will become.
const Release = "0.14.0"

// release is set by scripts/release, through the linker.
var release string

// GetVersion returns the name of a release build. Any other build has Release with "-dev", and its commit if Go recorded one.
func GetVersion() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("v%s-dev+%.7s", Release, setting.Value)
			}
		}
	}
	return "v" + Release + "-dev"
}
