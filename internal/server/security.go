package server

import (
	"fmt"
	"net"
	"time"
)

// certificateReloadInterval is the time between two reads of the certificate files.
const certificateReloadInterval = 2 * time.Second

// openListener refuses to serve other machines without TLS, unless the operator asks for it.
func (config *Config) openListener() (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	if config.Credentials == nil && !address.IP.IsLoopback() {
		if !config.IsInsecure {
			return nil, fmt.Errorf("%s is not a loopback address; pass --certs-dir for TLS, "+
				"or --insecure to let anyone who can connect read and delete all data", config.ListenAddress)
		}
		config.Logger.Warn("running without TLS: anyone who can connect may read and delete all data", "address", config.ListenAddress)
	}
	return net.Listen("tcp", address.String())
}
