package client

// minBulkMessageBytes is the size of a received message from which a connection counts as carrying pages.
const minBulkMessageBytes = 128 << 10

// getCutoffConnection returns the connection for a GetTimestamp to the same node. A cutoff expires, and megabytes of pages can be
// ahead of its response, so a connection that has carried pages gets a second one. It is used once it has connected.
func (connection *connection) getCutoffConnection() *connection {
	second := connection.cutoffConnection.Load()
	if second.isConnected() {
		return second
	}
	if second != nil || !connection.hasCarriedPages.Load() {
		return connection
	}
	// Close takes this mutex, so it waits for the goroutine of the second connection too.
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.cutoffConnection.Load() == nil {
		second = newConnectionWithin(connection.lifetime, connection.client, connection.binding, connection.node, connection.address)
		second.mutex.Lock()
		_ = second.start() // It fails only after the end of the lifetime.
		second.mutex.Unlock()
		connection.cutoffConnection.Store(second)
	}
	return connection
}

// listConnections is listNodeConnections with those for cutoffs.
func (client *Client) listConnections() []*connection {
	connections := client.listNodeConnections()
	for _, first := range connections {
		if second := first.cutoffConnection.Load(); second != nil {
			connections = append(connections, second)
		}
	}
	return connections
}
