package simulation

import "time"

// loseManifest restarts the machine with a corrupt manifest, so that it forgets its replicas and their removals.
func (machine *machine) loseManifest() {
	machine.kill(time.Millisecond)
	machine.disk, machine.isCorrupt, machine.isRolledBack = machine.copyDisk(), true, true
	replaceFile(machine.disk, dataDirectory+"/tables/MANIFEST", []byte("corrupt"))
}
