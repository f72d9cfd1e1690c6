package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	serverCount = 5
	// nobodyID is the user and group of the servers if this process is root, as which PostgreSQL refuses to run.
	nobodyID = 65534
	// clockTick is the unit of the times in /proc.
	clockTick = 10 * time.Millisecond
)

// settings are explained in README.md.
const settings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 400
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 2 (server1, server2, server3, server4)'
hot_standby = off
shared_buffers = 4GB
wal_buffers = 64MB
max_wal_size = 16GB
checkpoint_timeout = 30min
jit = off
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
max_parallel_workers_per_gather = 0
deadlock_timeout = 20ms
`

// cluster is a primary and four streaming standbys on loopback.
type cluster struct {
	directory, cores, primaryURL string
	// names holds the data directory of each server that may be running, and processIDs its postmaster.
	names      []string
	processIDs []int
}

// runProgram runs a program of PostgreSQL in the cluster's directory, on the servers' cores.
func (cluster *cluster) runProgram(ctx context.Context, arguments ...string) error {
	if cluster.cores != "" {
		arguments = append([]string{"taskset", "--cpu-list", cluster.cores}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = cluster.directory
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return nil
}

// startCluster returns once all servers run. The caller destroys the cluster, also after an error.
func startCluster(ctx context.Context, cores string) (_ *cluster, err error) {
	started, password := &cluster{cores: cores}, rand.Text()
	if started.directory, err = os.MkdirTemp("", "postgres-comparison-"); err != nil {
		return started, err
	}
	if err := started.createPrimary(ctx, password); err != nil {
		return started, err
	}
	port, err := started.startServer(ctx, "server0")
	started.primaryURL = fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/postgres?sslmode=disable", password, port)
	for index := 1; index < serverCount && err == nil; index++ {
		name := fmt.Sprint("server", index)
		err = started.runProgram(ctx, "pg_basebackup", "--dbname="+started.primaryURL, "--pgdata="+name,
			"--write-recovery-conf", "--create-slot", "--slot="+name, "--checkpoint=fast", "--no-sync")
		if err == nil {
			_, err = started.startServer(ctx, name)
		}
	}
	return started, err
}

func (cluster *cluster) createPrimary(ctx context.Context, password string) error {
	// Only the owner of the directory can reach the file.
	err := os.WriteFile(filepath.Join(cluster.directory, "password"), []byte(password), 0o644)
	if os.Geteuid() == 0 {
		err = errors.Join(err, os.Chown(cluster.directory, nobodyID, nobodyID))
	}
	if err != nil {
		return err
	}
	err = cluster.runProgram(ctx, "initdb", "--pgdata=server0", "--username=postgres", "--pwfile=password", "--auth=scram-sha-256",
		"--locale=C", "--no-sync")
	if err != nil {
		return fmt.Errorf("create the primary, which needs PostgreSQL's programs on PATH: %w", err)
	}
	return os.WriteFile(filepath.Join(cluster.directory, "server0", "postgresql.auto.conf"), []byte(settings), 0o600)
}

func (cluster *cluster) startServer(ctx context.Context, name string) (port int, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	port = listener.Addr().(*net.TCPAddr).Port
	_ = listener.Close()
	// An interrupted pg_ctl would leave a server that destroyCluster does not know of.
	err = cluster.runProgram(context.WithoutCancel(ctx), "pg_ctl", "start", "--pgdata="+name, "--log="+name+".log",
		fmt.Sprintf("--options=-p %d -c cluster_name=%s", port, name))
	if err != nil {
		serverLog, _ := os.ReadFile(filepath.Join(cluster.directory, name+".log"))
		return 0, fmt.Errorf("%w%s", err, serverLog)
	}
	cluster.names = append(cluster.names, name)
	content, readError := os.ReadFile(filepath.Join(cluster.directory, name, "postmaster.pid"))
	var processID int
	_, parseError := fmt.Sscan(string(content), &processID)
	cluster.processIDs = append(cluster.processIDs, processID)
	return port, errors.Join(readError, parseError)
}

// GetCPUTime sums the five postmasters and all their children, running or ended.
func (cluster *cluster) GetCPUTime(context.Context) (total time.Duration, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		status, err := process.Stat()
		if err == nil && (slices.Contains(cluster.processIDs, status.PID) || slices.Contains(cluster.processIDs, status.PPID)) {
			total += time.Duration(int(status.UTime+status.STime)+status.CUTime+status.CSTime) * clockTick
		}
	}
	return total, err
}

func (cluster *cluster) destroyCluster() (err error) {
	for _, name := range cluster.names {
		err = errors.Join(err, cluster.runProgram(context.Background(), "pg_ctl", "stop", "--pgdata="+name, "--mode=immediate"))
	}
	return errors.Join(err, os.RemoveAll(cluster.directory))
}
