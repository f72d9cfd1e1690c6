package receipt

import (
	"bytes"
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ReadClaim calls done with the claim of name, which is nil if no run holds one. version is zero if the name was never claimed.
func (service *Service) ReadClaim(name string, done func(claim *purgepb.Claim, version uint64, failure *pb.Error)) {
	service.getNameRow(ClaimRow, name, func(row *pb.Row, failure *pb.Error) {
		claim := new(purgepb.Claim)
		failure = cmp.Or(failure, convertDecodeError(claim.UnmarshalVT(row.GetValue())))
		if claim.Id == nil {
			claim = nil
		}
		version := row.GetTimestamp()
		if row != nil && !bytes.HasPrefix(row.Key, []byte(namePrefix)) {
			version = legacyClaimVersion
		}
		done(claim, version, failure)
	})
}

// ReplaceClaim stores claim, and calls done with its version. It fails with PRECONDITION_FAILED unless the stored claim has version.
func (service *Service) ReplaceClaim(name string, claim *purgepb.Claim, version uint64, done func(version uint64, failure *pb.Error)) {
	key := ClaimRow.MakeKey(name)
	if version == legacyClaimVersion {
		version = 0
	}
	service.serve(&pb.Request{Write: &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: key, Value: shardpb.MustMarshal(claim)}},
		Precondition: &pb.Precondition{Key: key, IfTimestamp: version, IfAbsent: version == 0},
	}}, func(response *pb.Response) { done(response.Write.GetCommitTimestamp(), response.Error) })
}

// FindNamedReceipt is FindReceipt for the purge with name.
func (service *Service) FindNamedReceipt(name string, done func(*shardpb.Receipt, *pb.Error)) {
	service.getNameRow(NameRow, name, func(row *pb.Row, failure *pb.Error) {
		if row == nil {
			done(nil, failure)
		} else {
			service.FindReceipt(string(row.Value), done)
		}
	})
}

func (service *Service) getNameRow(kind NameRowKind, name string, done func(*pb.Row, *pb.Error)) {
	service.getRow(string(kind.MakeKey(name)), func(row *pb.Row, failure *pb.Error) {
		if row != nil || failure != nil || service.lacksLegacyNames {
			done(row, failure)
		} else {
			service.hasReadLegacyName = true
			service.getRow(string(kind.makeLegacyKey(name)), done)
		}
	})
}

// listNameKeys returns the keys that the row of name can have, in the order of their precedence.
func (service *Service) listNameKeys(kind NameRowKind, name string) [][]byte {
	if service.lacksLegacyNames {
		return [][]byte{kind.MakeKey(name)}
	}
	return [][]byte{kind.MakeKey(name), kind.makeLegacyKey(name)}
}

// getNameValues calls done with the value of the row of each name of receipts that has one.
func (service *Service) getNameValues(kind NameRowKind, receipts []*shardpb.Receipt, done func(map[string][]byte, *pb.Error)) {
	var keys [][]byte
	namesByKey := map[string]string{}
	for _, receipt := range receipts {
		if receipt.Name != "" {
			for _, key := range service.listNameKeys(kind, receipt.Name) {
				keys, namesByKey[string(key)] = append(keys, key), receipt.Name
			}
		}
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		values := map[string][]byte{}
		for _, row := range rows {
			name := namesByKey[string(row.Key)]
			if _, hasValue := values[name]; !hasValue || bytes.HasPrefix(row.Key, []byte(namePrefix)) {
				values[name] = row.Value
			}
		}
		done(values, failure)
	})
}
