package tidemarkpb

// APIVersion is the api_version of this release's nodes, and the lowest that its clients accept.
const APIVersion = 1

// CheckAPIVersion returns an INVALID_ARGUMENT error if the node that sent response would ignore fields of this release's requests.
func (response *GetRoutesResponse) CheckAPIVersion() error {
	if response.ApiVersion >= APIVersion {
		return nil
	}
	return NewInvalidError("node %d has API version %d, expected at least %d; upgrade the nodes before the clients",
		response.NodeId, response.ApiVersion, APIVersion)
}
