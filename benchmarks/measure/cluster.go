package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/local"
)

// certificatesVariable gives mutual TLS to the commands of tidemark, which inherit it.
const certificatesVariable = "TIDEMARK_CERTS_DIR"

// node is a member of the measured cluster. Only one that this command started has a process ID and a data directory.
type node struct {
	Address       string `json:"address"`
	ProcessID     int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
}

// callCluster runs a command of the server's executable against the cluster, and decodes its output into result, unless that is nil.
func (run *run) callCluster(ctx context.Context, result any, arguments ...string) error {
	output, err := runCommand(ctx, "", slices.Concat([]string{run.executable, "--output=json"}, arguments, run.connectionFlags)...)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output, result)
}

func (run *run) connectToCluster(ctx context.Context) (err error) {
	run.connectionFlags, run.certificateDirectory = []string{"--endpoints=" + run.endpoints}, os.Getenv(certificatesVariable)
	// Only the first command samples the nodes.
	if run.generatorIndex == 0 {
		run.nodes, err = run.listNodes(ctx)
	}
	return err
}

func (run *run) listNodes(ctx context.Context) (nodes []node, err error) {
	var list struct {
		Nodes []struct {
			Address string `json:"address"`
		} `json:"nodes"`
	}
	err = run.callCluster(ctx, &list, "node", "list")
	for _, member := range list.Nodes {
		nodes = append(nodes, node{Address: member.Address})
	}
	return nodes, err
}

// transferLeaderships makes node 1 the leader of every shard. It must have a voter of each.
func (run *run) transferLeaderships(ctx context.Context) error {
	var list struct {
		Shards []struct {
			ID int `json:"id"`
		} `json:"shards"`
	}
	err := run.callCluster(ctx, &list, "shard", "list")
	for _, shard := range list.Shards {
		err = errors.Join(err, run.callCluster(ctx, nil, "shard", "transfer-leader", fmt.Sprint(shard.ID), "--to=1"))
	}
	return err
}

func (run *run) startCluster(ctx context.Context, directory string) error {
	if run.usesTLS {
		if err := run.createCertificates(ctx, directory+"-certs"); err != nil {
			return err
		}
	}
	arguments := []string{run.executable, "local", "start", "--output=json", "--base-port=0", "--dir=" + directory}
	if arguments = append(arguments, fmt.Sprint("--nodes=", run.nodeCount)); run.nodeMemoryMiB != 0 {
		arguments = append(arguments, fmt.Sprintf("--memory=%dMiB", run.nodeMemoryMiB*int64(run.nodeCount)))
	}
	arguments = slices.Concat(arguments, run.connectionFlags, strings.Fields(run.serverFlags), run.extraServerFlags)
	output, err := runCommand(ctx, run.serverCores, arguments...)
	if err != nil {
		return err
	}
	var cluster struct {
		Nodes []node `json:"nodes"`
	}
	if err := json.Unmarshal(output, &cluster); err != nil {
		return fmt.Errorf("decode the output of 'local start': %w", err)
	}
	for _, node := range cluster.Nodes {
		log.Printf("node %s, pid %d, %s", node.Address, node.ProcessID, node.DataDirectory)
		run.connectionFlags = append(run.connectionFlags, "--endpoints="+node.Address)
	}
	run.nodes = cluster.Nodes
	return nil
}

// createCertificates keeps the certificates of a reused cluster.
func (run *run) createCertificates(ctx context.Context, directory string) error {
	run.connectionFlags, run.certificateDirectory = []string{"--certs-dir=" + directory}, directory
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, arguments := range [][]string{{"create-ca"}, {"create-node", "127.0.0.1"}, {"create-client", "admin"}} {
		if _, err := runCommand(ctx, "", slices.Concat([]string{run.executable, "cert"}, arguments, run.connectionFlags)...); err != nil {
			return err
		}
	}
	return nil
}

func (run *run) stopCluster(ctx context.Context, directory string) error {
	cluster, err := local.Load(local.Options{Directory: directory})
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case run.clusterDirectory != "":
		return cluster.Stop(ctx)
	default:
		return errors.Join(cluster.Destroy(), os.RemoveAll(directory))
	}
}
