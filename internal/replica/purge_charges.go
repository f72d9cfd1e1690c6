package replica

import (
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// sizeClassLimits are the most tombstone bytes of a purge in each size class but the last. A purge is not refused for
// those of a higher class, because the tenants of one user cannot be distinguished otherwise.
var sizeClassLimits = [...]int64{8 << 10, 32 << 10, 128 << 10}

// purgeAccounts keeps each kind of purge from using the reserves of another. Only large ones are charged below the shard's limit.
type purgeAccounts struct{ ordinary, small, large purgeCharges }

// purgeCharges accounts for purges that the replica has admitted as the leader. It is only in memory.
type purgeCharges struct {
	// purges is in the order of admission.
	purges       []chargedPurge
	chargedIDs   map[tombstone.RequestID]bool
	accountBytes map[purgeAccount]int64
}

type purgeAccount struct {
	user      string
	sizeClass int
}

type chargedPurge struct {
	id        tombstone.RequestID
	account   purgeAccount
	byteCount int64
	timestamp hlc.Timestamp
}

func findSizeClass(byteCount int64) int {
	sizeClass, _ := slices.BinarySearch(sizeClassLimits[:], byteCount)
	return sizeClass
}

func (charges *purgeCharges) addPurge(id tombstone.RequestID, user string, byteCount int64, timestamp hlc.Timestamp) {
	if len(charges.purges) == 0 {
		*charges = purgeCharges{chargedIDs: map[tombstone.RequestID]bool{}, accountBytes: map[purgeAccount]int64{}}
	}
	account := purgeAccount{user: strings.Clone(user), sizeClass: findSizeClass(byteCount)}
	charges.purges = append(charges.purges, chargedPurge{id: id, account: account, byteCount: byteCount, timestamp: timestamp})
	charges.chargedIDs[id] = true
	charges.accountBytes[account] += byteCount
}

// expirePurges removes the charges of the purges that were admitted through droppedThrough.
func (charges *purgeCharges) expirePurges(droppedThrough hlc.Timestamp) {
	for ; len(charges.purges) > 0 && charges.purges[0].timestamp <= droppedThrough; charges.purges = charges.purges[1:] {
		purge := charges.purges[0]
		delete(charges.chargedIDs, purge.id)
		if charges.accountBytes[purge.account] -= purge.byteCount; charges.accountBytes[purge.account] == 0 {
			delete(charges.accountBytes, purge.account)
		}
	}
}

// sumUserBytes returns the charges of user in the size class of byteCount and in the lower ones.
func (charges *purgeCharges) sumUserBytes(user string, byteCount int64) (userBytes int64) {
	for sizeClass := range findSizeClass(byteCount) + 1 {
		userBytes += charges.accountBytes[purgeAccount{user: user, sizeClass: sizeClass}]
	}
	return userBytes
}
