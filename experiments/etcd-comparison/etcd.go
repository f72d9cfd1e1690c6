package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wilvane/tidemark/internal/workload"
)

// etcdCluster is five etcd processes on loopback.
type etcdCluster struct {
	processes []*exec.Cmd
	clients   []*clientv3.Client
	leader    *clientv3.Client
}

// startEtcd returns once the members have a leader. The caller stops the cluster, also after an error.
func startEtcd(ctx context.Context, directory string, options options) (*etcdCluster, error) {
	getURL := func(index int) string { return fmt.Sprintf("http://127.0.0.1:%d", options.basePort+index) }
	var peers []string
	for index := range nodeCount {
		peers = append(peers, fmt.Sprintf("member-%d=%s", index, getURL(nodeCount+index)))
	}
	cluster := &etcdCluster{}
	executable, err := os.Executable()
	if err != nil {
		return cluster, err
	}
	for index := range nodeCount {
		name, clientURL, peerURL := fmt.Sprintf("member-%d", index), getURL(index), getURL(nodeCount+index)
		process := exec.Command(executable, "etcd", "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(peers, ","),
			"--quota-backend-bytes", fmt.Sprint(8<<30), "--max-txn-ops", "4096", "--snapshot-count", "100000",
			"--auto-compaction-mode", "periodic", "--auto-compaction-retention", history.String(), "--log-level", "fatal")
		// Like Tidemark, a member has a share of the cores, and collects garbage by its memory limit.
		process.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMEMLIMIT=", nodeMemoryBytes),
			fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/nodeCount+options.extraEtcdThreads)))
		process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := process.Start(); err != nil {
			return cluster, err
		}
		cluster.processes = append(cluster.processes, process)
		member, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL}, Logger: zap.NewNop()})
		if err != nil {
			return cluster, err
		}
		cluster.clients = append(cluster.clients, member)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for cluster.leader == nil {
		for _, member := range cluster.clients {
			if status, err := member.Status(ctx, member.Endpoints()[0]); err == nil && status.Leader == status.Header.MemberId {
				cluster.leader = member
			}
		}
		if err := workload.SleepFor(ctx, 100*time.Millisecond); err != nil {
			return cluster, fmt.Errorf("wait for etcd's leader: %w", err)
		}
	}
	return cluster, nil
}

func (cluster *etcdCluster) getCPUTime() (total time.Duration, err error) {
	for _, process := range cluster.processes {
		proc, openError := procfs.NewProc(process.Process.Pid)
		status, readError := proc.Stat()
		if err := errors.Join(openError, readError); err != nil {
			return 0, err
		}
		total += time.Duration(status.CPUTime() * float64(time.Second))
	}
	return total, nil
}

func (cluster *etcdCluster) stop() {
	for _, member := range cluster.clients {
		_ = member.Close()
	}
	for _, process := range cluster.processes {
		_ = process.Process.Kill()
		_ = process.Wait()
	}
}
