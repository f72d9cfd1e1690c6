package client

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefreshFromAnyNodeOmitsUnchangedRoutes(t *testing.T) {
	endpoints := strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ",")
	client, err := Dial(t.Context(), Options{Endpoints: endpoints[:1]})
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool {
		_ = client.fetchRouteChanges(t.Context())
		query := client.makeRefreshQuery()
		for _, address := range endpoints {
			response, err := client.fetchRoutes(t.Context(), address, query)
			if err != nil || len(response.Routes) > 0 {
				return false
			}
		}
		return true
	}, time.Minute, 10*time.Millisecond)
	require.Len(t, client.listNodeConnections(), len(endpoints), "a response without nodes removes no connection")
	response, err := client.GetRoutes(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(response.Routes), 5)
}
