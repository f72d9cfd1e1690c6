package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// healthPollInterval is below the time for which a stopping node still serves, so its watchers learn of the shutdown.
const healthPollInterval = 100 * time.Millisecond

// healthPoller evaluates the node's readiness once for all watchers, and only while there is one.
type healthPoller struct {
	getStatus func(context.Context) grpc_health_v1.HealthCheckResponse_ServingStatus

	mutex        sync.Mutex
	watcherCount int
	// publisher has the status of the unnamed service. It is nil while no goroutine polls.
	publisher *health.Server
}

// serveWatch sends the current status, and then each change, until the stream ends.
func (poller *healthPoller) serveWatch(stream grpc_health_v1.Health_WatchServer) error {
	poller.mutex.Lock()
	if poller.publisher == nil {
		poller.publisher = health.NewServer()
		poller.publisher.SetServingStatus("", poller.getStatus(context.Background()))
		go poller.pollStatus(poller.publisher)
	}
	publisher := poller.publisher
	poller.watcherCount++
	poller.mutex.Unlock()
	defer func() {
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		poller.watcherCount--
	}()
	return publisher.Watch(&grpc_health_v1.HealthCheckRequest{}, stream)
}

func (poller *healthPoller) pollStatus(publisher *health.Server) {
	for !poller.stopIfUnwatched() {
		time.Sleep(healthPollInterval)
		publisher.SetServingStatus("", poller.getStatus(context.Background()))
	}
}

func (poller *healthPoller) stopIfUnwatched() bool {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.watcherCount == 0 {
		poller.publisher = nil
	}
	return poller.publisher == nil
}
