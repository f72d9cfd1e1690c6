package client

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// outdatedNodes lists the addresses whose server lacks the method of one call.
type outdatedNodes []string

// isUnknownMethod excludes the status 404 of a proxy, which has the same code.
func isUnknownMethod(err error) bool {
	converted := status.Convert(err)
	return converted.Code() == codes.Unimplemented && strings.HasPrefix(converted.Message(), "unknown ")
}

// recordFailure returns a refusal once every known address lacks the method. A single one may belong to another program.
func (outdated *outdatedNodes) recordFailure(client *Client, address string, err error) *Error {
	if !isUnknownMethod(err) {
		return nil
	}
	mayHaveMethod := func(address string) bool { return !slices.Contains(*outdated, address) }
	if mayHaveMethod(address) {
		*outdated = append(*outdated, address)
	}
	if slices.ContainsFunc(client.listRouteAddresses(), mayHaveMethod) {
		return nil
	}
	return newError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "%s: upgrade every node, and finalize the upgrade",
		status.Convert(err).Message())
}
