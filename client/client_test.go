package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

func TestConcurrentWritesGetTheirOwnResultsAcrossElections(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			return &pb.Response{Write: &pb.WriteResponse{PurgeId: string(request.Write.Mutations[0].Value)}}
		})
		client := cluster.dial(t, Options{})
		var pending sync.WaitGroup
		var batch Batch
		var buffer []byte
		for index := range 5000 {
			if index%1000 == 500 {
				cluster.electLeader(uint32(index/1000%3 + 1))
			}
			buffer = fmt.Append(buffer[:0], index)
			batch.Reset()
			batch.Put(buffer, buffer)
			pending.Add(1)
			client.WriteAsync(t.Context(), &batch, func(result WriteResult, err error) {
				defer pending.Done()
				assert.NoError(t, err)
				assert.Equal(t, fmt.Sprint(index), result.PurgeID)
			})
		}
		pending.Wait()
		require.NoError(t, <-startPut(t.Context(), client))
		writes := cluster.waitForWrites(t, 5001)
		require.EqualValues(t, 5001, writes[len(writes)-1].LowestUnansweredSequence)
	})
}

func TestRetriesKeepTheCutoffAndRenewTheIDOnlyAfterAnAbort(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		refusals := []pb.ErrorCode{
			pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_CONFLICT, pb.ErrorCode_ERROR_CODE_ABORTED,
		}
		clock := testTimestamp
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if clock++; request.GetTimestamp != nil {
				return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: clock}}
			}
			if len(refusals) == 0 {
				return acknowledgeWrite(node, request)
			}
			defer func() { refusals = refusals[1:] }()
			return newRefusal(refusals[0])
		})
		result, err := cluster.dial(t, Options{}).DeleteRange(t.Context(), NewPrefixSpan([]byte("a")))
		require.NoError(t, err)
		writes := cluster.waitForWrites(t, 5)
		for index, write := range writes {
			require.EqualValues(t, result.Cutoff, write.Cutoff)
			require.Equal(t, index < 4, proto.Equal(writes[0].Id, write.Id), "attempt %d", index)
		}
	})
}

func TestCutoffDoesNotWaitForAPausedLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(node uint32, _ *pb.Request) *pb.Response {
			if node == 1 {
				return nil
			}
			return &pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: testTimestamp}}
		})
		// The call ends before any attempt times out, so only the second request can answer it.
		cutoff, err := cluster.dial(t, Options{Timeout: routing.AttemptTimeout}).GetTimestamp(t.Context(), NewPrefixSpan([]byte("a")))
		require.NoError(t, err)
		require.EqualValues(t, testTimestamp, cutoff)
	})
}

func TestWriteMovesToTheNewLeaderWithItsID(t *testing.T) {
	for _, fault := range []string{"kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
					if node == 1 {
						return nil
					}
					return acknowledgeWrite(node, request)
				})
				result := startPut(t.Context(), cluster.dial(t, Options{}))
				cluster.waitForWrites(t, 1)
				if fault == "kill" {
					cluster.servers[1].Stop()
				}
				cluster.electLeader(3)
				require.NoError(t, <-result)
				writes := cluster.waitForWrites(t, 2)
				require.True(t, proto.Equal(writes[0], writes[1]))
			})
		})
	}
}

// The route does not change, so only successes release the calls that the leader has refused.
func TestRefusedBacklogReturnsToTheSameLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const callCount = 2000
		isRefused := map[uint64]bool{}
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if sequence := request.Write.Id.Sequence; !isRefused[sequence] {
				isRefused[sequence] = true
				return newRefusal(pb.ErrorCode_ERROR_CODE_NOT_LEADER)
			}
			return acknowledgeWrite(node, request)
		})
		client := cluster.dial(t, Options{})
		var results []<-chan error
		for range callCount {
			results = append(results, startPut(t.Context(), client))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		require.Less(t, cluster.followerRefusalCount, callCount/2)
	})
}

func TestSilentFollowerIsProbedOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response { return nil })
		cluster.silentNode = 2
		client := cluster.dial(t, Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.ErrorIs(t, <-startPut(ctx, client), context.DeadlineExceeded)
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		require.LessOrEqual(t, cluster.silentPollCount, uint32(1))
	})
}

func TestUnreachableLeaderIsReachedByForwarding(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, acknowledgeWrite)
		cluster.servers[1].Stop()
		require.NoError(t, <-startPut(t.Context(), cluster.dial(t, Options{})))
	})
}

func TestSilentLeaderIsReachedByForwardingWithoutASecondDirectAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
			if node == 1 {
				return nil
			}
			return acknowledgeWrite(node, request)
		})
		cluster.silentNode = 1
		client := cluster.dial(t, Options{})
		for range 10 {
			require.NoError(t, <-startPut(t.Context(), client))
		}
		require.Len(t, cluster.waitForWrites(t, 10), 11)
	})
}

func TestErrorsTellWhetherAWriteMayHaveBeenApplied(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, test := range []struct {
			// The last code repeats.
			codes    []pb.ErrorCode
			expected error
		}{
			{[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_DISK_FULL}, ErrDiskFull},
			// Another process may have applied a named batch.
			{[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED}, ErrOutcomeUnknown},
			{[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED}, ErrPermissionDenied},
			{[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, pb.ErrorCode_ERROR_CODE_DISK_FULL}, ErrOutcomeUnknown},
			{[]pb.ErrorCode{pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED}, ErrPreconditionFailed},
		} {
			attemptCount := 0
			cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response {
				attemptCount++
				return newRefusal(test.codes[min(attemptCount, len(test.codes))-1])
			})
			err := <-startPut(t.Context(), cluster.dial(t, Options{}))
			for _, kind := range errorKinds {
				if kind == test.expected { //nolint:errorlint // Both are sentinels.
					require.ErrorIs(t, err, kind)
				} else {
					require.NotErrorIs(t, err, kind)
				}
			}
		}
	})
}

func TestEndingACallReportsItsCauseAndOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response { return nil })
		client := cluster.dial(t, Options{MaxPendingCalls: 2})
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, closed := startPut(ctx, client), startPut(t.Context(), client)
		cluster.waitForWrites(t, 2)
		require.ErrorIs(t, <-startPut(t.Context(), client), ErrOverloaded)

		cancel()
		err := <-cancelled
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		err = <-startPut(ctx, client)
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)

		require.NoError(t, client.Close())
		err = <-closed
		require.ErrorIs(t, err, ErrClosed)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		err = <-startPut(t.Context(), client)
		require.ErrorIs(t, err, ErrClosed)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
	})
}

func TestTimeoutEndsACallWithoutADeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(uint32, *pb.Request) *pb.Response { return nil })
		client := cluster.dial(t, Options{Timeout: time.Second})
		_, err := client.Get(t.Context(), []byte("key"), ReadOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestMistakesAreRefusedBeforeSending(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	client := cluster.dial(t, Options{})
	span := NewPrefixSpan([]byte("a"))
	for expected, build := range map[string]func(*Batch){
		"0 mutations":             func(*Batch) {},
		"start is empty":          func(batch *Batch) { batch.DeleteRange(NewPrefixSpan(nil)) },
		"end is empty":            func(batch *Batch) { batch.DeleteRange(NewSpan([]byte("a"), nil)) },
		"cutoff is 0":             func(batch *Batch) { batch.DeleteRange(span); batch.SetCutoff(0) },
		"cutoff is 1, below":      func(batch *Batch) { batch.DeleteRange(span); batch.SetCutoff(NewTimestamp(time.Time{})) },
		"required timestamp is 0": func(batch *Batch) { batch.Delete(span.Start); batch.RequireTimestamp(span.Start, 0) },
		"preconditions has 101": func(batch *Batch) {
			batch.Delete(span.Start)
			for range 101 {
				batch.RequireAbsent(span.End)
			}
		},
	} {
		var batch Batch
		build(&batch)
		_, err := client.Write(t.Context(), &batch)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, cluster.waitForWrites(t, 0))
}

func TestScanReadsEveryPageAtOneTimestamp(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var timestamps []uint64
		// Each page has one row, or none if it starts at "c".
		cluster := startVirtualCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			timestamps = append(timestamps, request.Scan.ReadTimestamp)
			span, page := request.Scan.Span.GetKeySpan(), &pb.ScanPage{ReadTimestamp: testTimestamp}
			if span.Start[0] != 'c' {
				page.RowCount = 1
				page.EncodedRows, _ = proto.Marshal(&pb.ScanResponse{Rows: []*pb.Row{{Key: span.Start, Timestamp: 5}}})
			}
			if remaining := (keyspan.Span{Start: []byte{span.Start[0] + 1}, End: span.End}); !remaining.IsEmpty() {
				page.RemainingSpan = pb.NewSpan(remaining)
			}
			return &pb.Response{Scan: page}
		})
		client := cluster.dial(t, Options{})
		for limit, expected := range map[int]string{0: "abde", 3: "abd"} {
			cluster.mutex.Lock()
			timestamps = nil
			cluster.mutex.Unlock()
			scanner, actual := client.Scan(t.Context(), NewSpan([]byte("a"), []byte("f")), ScanOptions{Limit: limit}), ""
			for row, err := range scanner.All() {
				require.NoError(t, err)
				actual += string(row.Key)
			}
			require.Equal(t, expected, actual)
			require.EqualValues(t, testTimestamp, scanner.GetReadTimestamp())
			cluster.mutex.Lock()
			require.Equal(t, []uint64{0, testTimestamp, testTimestamp, testTimestamp}, timestamps[:4])
			cluster.mutex.Unlock()

			page, err := client.ScanPage(t.Context(), NewSpan([]byte("a"), []byte("f")), ScanOptions{Limit: limit})
			require.NoError(t, err)
			actual = ""
			for _, row := range page.Rows {
				actual += string(row.Key)
			}
			require.Equal(t, expected, actual, "a page continues after short and empty responses")
			require.Equal(t, limit > 0, page.HasMore)
		}
	})
}

func TestResultsOutliveTheReceiveBuffer(t *testing.T) {
	cluster := startScriptedCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
		if request.Write != nil {
			return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "%s", request.Write.Mutations[0].Key)}
		} else if request.Get != nil {
			return &pb.Response{Get: &pb.GetResponse{Row: &pb.Row{Value: request.Get.Key}}}
		}
		encoded, _ := proto.Marshal(&pb.ScanResponse{Rows: []*pb.Row{{Key: request.Scan.Span.Start}}})
		return &pb.Response{Scan: &pb.ScanPage{EncodedRows: encoded, RowCount: 1, RemainingSpan: request.Scan.Span}}
	})
	client := cluster.dial(t, Options{})
	var checks []func()
	for _, key := range []string{"first", "other", "third"} {
		span := NewPrefixSpan([]byte(key))
		page, err := client.ScanPage(t.Context(), span, ScanOptions{Limit: 1, BorrowsRows: true})
		require.NoError(t, err)
		result, err := client.Get(t.Context(), span.Start, ReadOptions{})
		require.NoError(t, err)
		_, putError := client.Put(t.Context(), span.Start, nil)
		borrowed := make(chan string)
		client.ScanPageAsync(t.Context(), span, ScanOptions{BorrowsRows: true}, func(page Page, _ error) { borrowed <- string(page.Rows[0].Key) })
		require.Equal(t, key, <-borrowed)
		checks = append(checks, func() {
			require.Equal(t, []string{key, key, key, key},
				[]string{string(page.Rows[0].Key), string(page.Remaining.Start), string(result.Row.Value), putError.Error()})
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestDialSkipsASilentEndpointAndNamesFailedOnes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	cluster := startScriptedCluster(t, acknowledgeWrite)
	require.NoError(t, <-startPut(t.Context(), cluster.dial(t, Options{Endpoints: []string{address, address}})))
	require.NoError(t, listener.Close())
	_, err = Dial(t.Context(), Options{Endpoints: []string{address}})
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, address)
}

func FuzzDecodePage(f *testing.F) {
	encoded, err := proto.Marshal(&pb.ScanResponse{Rows: []*pb.Row{{Key: []byte("a"), Value: []byte("b"), Timestamp: 5}, {Key: []byte("c")}}})
	require.NoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page, err := decodePage(&pb.ScanPage{EncodedRows: encoded, RowCount: 2}, nil)
		var expected pb.ScanResponse
		if err != nil || proto.Unmarshal(encoded, &expected) != nil {
			return
		}
		require.Len(t, page.Rows, len(expected.Rows))
		for index, row := range expected.Rows {
			require.Equal(t, string(row.Key), string(page.Rows[index].Key))
			require.Equal(t, string(row.Value), string(page.Rows[index].Value))
			require.EqualValues(t, row.Timestamp, page.Rows[index].Timestamp)
		}
	})
}

func TestExpiredWriteTakesTheRequiredIDTimestampOnlyIfNoAttemptWasApplied(t *testing.T) {
	for name, isFirstOutcomeUnknown := range map[string]bool{"not applied": false, "unknown": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				required := uint64(NewTimestamp(time.Now().Add(24 * time.Hour)))
				losesResponse := isFirstOutcomeUnknown
				cluster := startVirtualCluster(t, func(node uint32, request *pb.Request) *pb.Response {
					switch {
					case losesResponse:
						losesResponse = false
						return newRefusal(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
					case request.Write.Id.Timestamp != required:
						return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, Timestamp: required}}
					}
					return acknowledgeWrite(node, request)
				})
				_, err := cluster.dial(t, Options{}).Put(t.Context(), []byte("key"), nil)
				if isFirstOutcomeUnknown {
					require.ErrorIs(t, err, ErrOutcomeUnknown)
				} else {
					require.NoError(t, err)
				}
				require.Len(t, cluster.waitForWrites(t, 2), 2)
			})
		})
	}
}

func TestWriteCarriesTheHighestReceivedTimestamp(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, func(_ uint32, request *pb.Request) *pb.Response {
			if request.Get != nil {
				return &pb.Response{Get: &pb.GetResponse{ReadTimestamp: testTimestamp + 1}}
			}
			return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: testTimestamp}}
		})
		client := cluster.dial(t, Options{})
		for index, expected := range []uint64{0, testTimestamp, testTimestamp + 1, testTimestamp + 1} {
			if index == 2 {
				_, err := client.Get(t.Context(), []byte("key"), ReadOptions{})
				require.NoError(t, err)
			}
			_, err := client.Put(t.Context(), []byte("key"), nil)
			require.NoError(t, err)
			require.Equal(t, expected, cluster.waitForWrites(t, index+1)[index].AfterTimestamp)
		}
	})
}
