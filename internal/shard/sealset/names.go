package sealset

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// nameList is one or more sorted, distinct names, each after its length. Nil is the list of only the empty name, which
// stands for the seals of format versions up to 5.
type nameList []byte

func encodeNames(names []string) (list nameList) {
	if len(names) == 1 && names[0] == "" {
		return nil
	}
	for _, name := range names {
		list = protowire.AppendString(list, name)
	}
	return list
}

// isValid reports whether list is a whole number of names.
func (list nameList) isValid() bool {
	for len(list) > 0 {
		_, byteCount := protowire.ConsumeBytes(list)
		if byteCount < 0 {
			return false
		}
		list = list[byteCount:]
	}
	return true
}

// ListNames returns the sorted names under which the keys of seal are sealed.
func (seal Seal) ListNames() (names []string) {
	if len(seal.names) == 0 {
		return []string{""}
	}
	for list := seal.names; len(list) > 0; {
		name, byteCount := protowire.ConsumeString(list)
		names, list = append(names, name), list[byteCount:]
	}
	return names
}

// addName returns the names of seal, and name.
func (seal Seal) addName(name string) nameList {
	names := append(seal.ListNames(), name)
	slices.Sort(names)
	return encodeNames(slices.Compact(names))
}
