package service

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

// A lookup returns lookupRouteCount routes. Its cost limits the service to 1,000 per second.
const lookupRouteCount, lookupCost = 64, costPerSecond / 1000

// lookUpRoutes answers in its turn with the routes from that of key on. They need not be current.
func (service *Service) lookUpRoutes(key []byte, respond func(*directorypb.ServiceResponse)) {
	service.lookups.Submit(func() int {
		response := &directorypb.ServiceResponse{}
		for descriptor := range service.catalog.ListShardsFrom(false, key) {
			hint := service.hints.Get(descriptor.GetShardID())
			response.Routes = append(response.Routes, &pb.Route{Shard: descriptor, LeaderNodeId: hint.GetNodeId(), Term: hint.GetTerm()})
			if len(response.Routes) == lookupRouteCount {
				break
			}
		}
		respond(response)
		return lookupCost
	})
}
