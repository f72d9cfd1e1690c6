package client

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"iter"
	"math/big"
	"net"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// interceptedNode is one node of cluster 7. Its handler gets every call but the GetRoutes of Dial.
type interceptedNode struct {
	address  string
	isDialed atomic.Bool
}

func startInterceptedNode(t *testing.T, handle func(method string, stream grpc.ServerStream) error, options ...grpc.ServerOption) *interceptedNode {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &interceptedNode{address: listener.Addr().String()}
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if node.isDialed.Load() {
			method, _ := grpc.MethodFromServerStream(stream)
			return handle(method, stream)
		}
		route := &pb.Route{Shard: &pb.ShardDescriptor{Id: 2, Generation: 1, Replicas: []*pb.ReplicaDescriptor{{Id: 1}}}, LeaderNodeId: 1, Term: 1}
		return stream.SendMsg(&pb.GetRoutesResponse{Routes: []*pb.Route{route}, NodeId: 1, ClusterId: 7, ApiVersion: pb.APIVersion})
	}))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return node
}

func (node *interceptedNode) dial(t *testing.T) *Client {
	t.Helper()
	client, err := Dial(t.Context(), Options{Endpoints: []string{node.address}, UsesGRPCStream: true, CutoffTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	node.isDialed.Store(true)
	return client
}

// runForEachMethod runs test for each method of Client that makes a call. invoke calls it with valid arguments.
func runForEachMethod(t *testing.T, test func(t *testing.T, invoke func(*Client) error)) {
	for method := range reflect.TypeFor[*Client]().Methods() {
		if method.Type.NumIn() < 2 || method.Type.In(1) != reflect.TypeFor[context.Context]() || method.Name == "BindContext" {
			continue
		}
		t.Run(method.Name, func(t *testing.T) {
			t.Parallel()
			test(t, func(client *Client) error { return invokeMethod(t.Context(), client, method) })
		})
	}
}

func invokeMethod(ctx context.Context, client *Client, method reflect.Method) error {
	span, callbackError := NewPrefixSpan([]byte("t/")), make(chan error, 1)
	var batch Batch
	batch.DeleteRange(span)
	batch.SetCutoff(Timestamp(testTimestamp))
	samples := map[reflect.Type]any{}
	for _, sample := range []any{"name", []byte("key"), [][]byte{[]byte("key")}, span, &batch, &pb.ScanVersionsRequest{Span: span.toProto()}} {
		samples[reflect.TypeOf(sample)] = sample
	}
	samples[reflect.TypeFor[[]Span]()], samples[reflect.TypeFor[time.Duration]()] = []Span{span}, time.Hour
	samples[reflect.TypeFor[MultiScanOptions]()] = MultiScanOptions{Limit: 1}
	samples[reflect.TypeFor[int]()] = 1
	client.hasBaselineVersion.Store(true)
	samples[reflect.TypeFor[[]Row]()] = []Row{{Key: []byte("key")}}
	samples[reflect.TypeFor[LoadOptions]()] = LoadOptions{AsOf: Timestamp(testTimestamp)}
	arguments := []reflect.Value{reflect.ValueOf(client), reflect.ValueOf(ctx)}
	for index := len(arguments); index < method.Type.NumIn(); index++ {
		parameter := method.Type.In(index)
		argument := reflect.Zero(parameter)
		if sample, hasSample := samples[parameter]; hasSample {
			argument = reflect.ValueOf(sample)
		} else if parameter.Kind() == reflect.Func {
			argument = reflect.MakeFunc(parameter, func(results []reflect.Value) []reflect.Value {
				err, _ := results[len(results)-1].Interface().(error)
				callbackError <- err
				return nil
			})
		}
		arguments = append(arguments, argument)
	}
	callMethod := method.Func.Call
	if method.Type.IsVariadic() {
		callMethod = method.Func.CallSlice
	}
	results := callMethod(arguments)
	if len(results) == 0 {
		return <-callbackError
	}
	if events, isFeed := results[0].Interface().(iter.Seq2[Event, error]); isFeed {
		for _, err := range events {
			return err
		}
	}
	if method.Name == "Scan" {
		for _, err := range client.Scan(ctx, span, ScanOptions{}).All() {
			return err
		}
	}
	if policies, isListing := results[0].Interface().(iter.Seq2[RetentionPolicy, error]); isListing {
		for _, err := range policies {
			return err
		}
	}
	err, _ := results[len(results)-1].Interface().(error)
	return err
}

func TestEveryCallNamesItsCluster(t *testing.T) {
	runForEachMethod(t, func(t *testing.T, invoke func(*Client) error) {
		var callCount atomic.Int64
		var unboundMethod atomic.Value
		node := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
			callCount.Add(1)
			if strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "tidemark-cluster-id"), ",") != "7" {
				unboundMethod.Store(method)
			}
			return status.Error(codes.PermissionDenied, "refused")
		})
		require.ErrorContains(t, invoke(node.dial(t)), "refused")
		require.Positive(t, callCount.Load())
		require.Nil(t, unboundMethod.Load())
	})
}

func TestCloseEndsAndRefusesEveryCall(t *testing.T) {
	runForEachMethod(t, func(t *testing.T, invoke func(*Client) error) {
		arrivals := make(chan struct{}, 100)
		var isClosed atomic.Bool
		client := startInterceptedNode(t, func(_ string, stream grpc.ServerStream) error {
			if isClosed.Load() {
				return status.Error(codes.InvalidArgument, "a closed client sent a request")
			}
			arrivals <- struct{}{}
			<-stream.Context().Done()
			return stream.Context().Err()
		}).dial(t)
		result := make(chan error, 1)
		go func() { result <- invoke(client) }()
		<-arrivals
		require.NoError(t, client.Close())
		isClosed.Store(true)
		require.ErrorIs(t, <-result, ErrClosed)
		err := invoke(client)
		require.ErrorIs(t, err, ErrClosed)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
	})
}

func TestRefusalAfterALostAnswerLeavesAChangeUnknown(t *testing.T) {
	span := NewPrefixSpan([]byte("t/"))
	for name, change := range map[string]func(context.Context, *Client) error{
		"CreateSeal": func(ctx context.Context, client *Client) error { _, err := client.CreateSeal(ctx, span); return err },
		"RemoveSeal": func(ctx context.Context, client *Client) error { return client.RemoveSeal(ctx, "name", span) },
		"CreateHold": func(ctx context.Context, client *Client) error {
			_, err := client.CreateHold(ctx, "a", span)
			return err
		},
		"ReleaseHold": func(ctx context.Context, client *Client) error { _, err := client.ReleaseHold(ctx, "a"); return err },
	} {
		var attemptCount atomic.Int64
		client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
			switch {
			case !strings.HasSuffix(method, name):
				return stream.SendMsg(&pb.ListHoldsResponse{}) // An empty answer to any read.
			case attemptCount.Add(1) == 1:
				return status.Error(codes.Unavailable, "the connection ended")
			}
			return status.Error(codes.PermissionDenied, "refused")
		}).dial(t)
		err := change(t.Context(), client)
		require.ErrorIs(t, err, ErrOutcomeUnknown, name)
		require.NotErrorIs(t, err, ErrPermissionDenied, name)
		require.ErrorIs(t, change(t.Context(), client), ErrPermissionDenied, name)
	}
}

func TestSlowReceiptCallGetsALongerAttempt(t *testing.T) {
	t.Parallel()
	client := startInterceptedNode(t, func(_ string, stream grpc.ServerStream) error {
		select {
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-time.After(purgeAttemptTimeout + 200*time.Millisecond):
			return stream.SendMsg(&pb.Purge{Id: "slow"})
		}
	}).dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	purge, err := client.GetPurge(ctx, "slow")
	require.NoError(t, err)
	require.Equal(t, "slow", purge.Id)
}

func TestReceiptCallsAvoidAPausedNode(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0") // It completes TCP handshakes, and nothing else.
	require.NoError(t, err)
	defer paused.Close()
	node := startInterceptedNode(t, func(_ string, stream grpc.ServerStream) error { return stream.SendMsg(&pb.Purge{}) })
	client, err := Dial(t.Context(), Options{Endpoints: []string{paused.Addr().String(), node.address}, ClusterID: 7})
	require.NoError(t, err)
	defer client.Close()
	node.isDialed.Store(true)
	invoke := func(ctx context.Context, channel *grpc.ClientConn) (*pb.Purge, error) {
		return pb.NewPurgesClient(channel).GetPurge(ctx, &pb.GetPurgeRequest{})
	}
	_, index, err := callAddress(t.Context(), client, client.options.Endpoints, invoke)
	require.NoError(t, err)
	require.Equal(t, 1, index)
}

// The cutoff must not wait for the validation and encoding of the mutations, which take long in a large batch.
func TestCutoffIsRequestedBeforeTheBatchIsValidated(t *testing.T) {
	var requestCount atomic.Int64
	client := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
		requestCount.Add(1)
		return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
	}).dial(t, Options{CutoffTimeout: time.Minute})
	var batch Batch
	batch.DeleteRange(NewPrefixSpan([]byte("t/")))
	batch.Delete([]byte("repeated"))
	batch.Delete([]byte("repeated"))
	_, err := client.Write(t.Context(), &batch)
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.Eventually(t, func() bool { return requestCount.Load() > 0 }, testTimeout, time.Millisecond)
}

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	client := startScriptedCluster(t, acknowledgeWrite).dial(t, Options{})
	_, err := client.GetPurge(t.Context(), "caf\xe9")
	require.ErrorIs(t, err, ErrInvalidArgument)
}

func TestServerNeedsTheCommonNameOfANode(t *testing.T) {
	for _, commonName := range []string{"node", "wiki"} {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: commonName},
			NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		}
		encoded, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		config := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
		config.RootCAs.AddCert(certificate)
		node := startInterceptedNode(t, nil,
			grpc.Creds(credentials.NewServerTLSFromCert(&tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey})))
		client, err := Dial(t.Context(), Options{Endpoints: []string{node.address}, TLS: config})
		if commonName == "node" {
			require.NoError(t, err)
			require.NoError(t, client.Close())
		} else {
			require.ErrorContains(t, err, "common name")
		}
	}
}

func TestCommandsIgnoreHTTPSProxy(t *testing.T) {
	proxy := startInterceptedNode(t, nil) // It does not speak HTTP/1.
	// Unlike a loopback address, the unspecified one is not exempt from proxies, and still means this host.
	endpoint, _, _ := strings.Cut(strings.ReplaceAll(os.Getenv("TIDEMARK_ENDPOINTS"), "127.0.0.1", "0.0.0.0"), ",")
	command := exec.CommandContext(t.Context(), os.Args[0], "put", "proxy/1", "value", "--endpoints", endpoint)
	command.Env = append(os.Environ(), "HTTPS_PROXY=http://"+proxy.address, "NO_PROXY=", "no_proxy=")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCutoffTimeoutIncludesTheFirstHandshake(t *testing.T) {
	const timeout = 300 * time.Millisecond
	cluster := startScriptedCluster(t, func(node uint32, request *pb.Request) *pb.Response {
		if request.Write != nil {
			return acknowledgeWrite(node, request)
		}
		return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
	})
	dialSlowly := func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(timeout + time.Millisecond)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	client := cluster.dial(t, Options{CutoffTimeout: timeout, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dialSlowly)}})
	_, err := client.DeleteRange(t.Context(), NewPrefixSpan([]byte("t/")))
	require.ErrorIs(t, err, ErrCutoffTimeout)
	require.Empty(t, cluster.waitForWrites(t, 0))
}

func TestPrefixSpanCopiesItsPrefix(t *testing.T) {
	prefix := []byte("tenant8/")
	span := NewPrefixSpan(prefix)
	copy(prefix, "tenant2/")
	require.Equal(t, NewSpan([]byte("tenant8/"), []byte("tenant80")), span)
}

func TestZeroRequiredTimestampIsRefused(t *testing.T) {
	var batch Batch
	key := []byte("key")
	batch.Put(key, nil)
	batch.RequireTimestamp(key, 0)
	_, err := startScriptedCluster(t, acknowledgeWrite).dial(t, Options{}).Write(t.Context(), &batch)
	require.ErrorIs(t, err, ErrInvalidArgument)
}

// A sweep holds a connection's mutex while it waits for routeMutex.
func TestRouteRefreshDoesNotWaitForAConnectionMutex(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	client := cluster.dial(t, Options{})
	require.NoError(t, <-startPut(t.Context(), client))
	client.routeMutex.RLock()
	leader := client.connections[1]
	client.routeMutex.RUnlock()
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	go func() {
		withoutLeader := &pb.GetRoutesResponse{NodeId: 9, ClusterId: 7, ApiVersion: pb.APIVersion}
		_ = client.installRoutes(withoutLeader, cluster.addresses[2].Address, true)
	}()
	require.Eventually(t, func() bool {
		if !client.routeMutex.TryRLock() {
			return false
		}
		defer client.routeMutex.RUnlock()
		return client.connections[9] != nil
	}, testTimeout, time.Millisecond)
}

func TestRoutesAreRefreshedWhenNoKnownNodeHasTheShard(t *testing.T) {
	refreshed := make(chan struct{})
	recordRefresh := sync.OnceFunc(func() { close(refreshed) })
	client := startInterceptedNode(t, func(method string, stream grpc.ServerStream) error {
		if strings.HasSuffix(method, "GetRoutes") {
			recordRefresh()
			return stream.SendMsg(&pb.GetRoutesResponse{NodeId: 1, ClusterId: 7, ApiVersion: pb.APIVersion})
		}
		for {
			var batch pb.RequestBatch
			if err := stream.RecvMsg(&batch); err != nil {
				return err
			}
			for _, request := range batch.Requests {
				response := newRefusal(pb.ErrorCode_ERROR_CODE_WRONG_SHARD)
				response.Tag = request.Tag
				_ = stream.SendMsg(&pb.ResponseBatch{Responses: []*pb.Response{response}}) // RecvMsg returns the stream's error.
			}
		}
	}).dial(t)
	select {
	case <-refreshed:
	case err := <-startPut(t.Context(), client):
		require.Fail(t, "the put ended without a refresh", "%v", err)
	}
}
