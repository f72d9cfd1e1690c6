package cli

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/internal/security"
)

const year = 365 * 24 * time.Hour

func init() { registerCommand(groupOps, newCertCommand) }

// loadTLSConfig returns the client configuration of --user, or nil without --certs-dir.
func (app *app) loadTLSConfig() (*tls.Config, error) {
	if app.certsDirectory == "" {
		return nil, nil
	}
	config, err := security.LoadClientConfig(app.certsDirectory, app.user)
	if err != nil {
		return nil, newInputError("--certs-dir %s, --user %s: %w", app.certsDirectory, app.user, err)
	}
	return config, nil
}

// loadNodeCredentials returns nil without --certs-dir.
func (app *app) loadNodeCredentials(isInsecure bool) (*security.NodeCredentials, error) {
	if app.certsDirectory == "" {
		return nil, nil
	}
	if isInsecure {
		return nil, newInputError("--insecure cannot be combined with --certs-dir")
	}
	credentials, err := security.LoadNodeCredentials(app.certsDirectory)
	if err != nil {
		return nil, newInputError("--certs-dir: %w", err)
	}
	return credentials, nil
}

func newCertCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create and list the certificates in --certs-dir",
		Example: `  export TIDEMARK_CERTS_DIR=certs
  tidemark cert create-ca
  tidemark cert create-node db1.example.com 10.0.0.1
  tidemark cert create-client admin`,
	}
	command.AddCommand(
		newIssueCommand(app, &cobra.Command{Use: "create-ca", Short: "Create ca.crt and ca.key", Args: cobra.NoArgs}, 10*year,
			func(options security.IssueOptions, _ []string) (security.KeyPair, error) {
				options.Output = options.Authority
				_, err := security.CreateAuthority(options)
				return options.Output, err
			}),
		newIssueCommand(app, &cobra.Command{
			Use: "create-node HOST...", Short: "Create node.crt and node.key, valid for these DNS names and IP addresses", Args: cobra.MinimumNArgs(1),
		}, year, func(options security.IssueOptions, hosts []string) (security.KeyPair, error) {
			options.Output = security.GetNodeFiles(app.certsDirectory)
			_, err := security.CreateNodeCertificate(options, hosts)
			return options.Output, err
		}),
		newIssueCommand(app, &cobra.Command{
			Use: "create-client USER", Short: "Create client.USER.crt and client.USER.key", Args: cobra.ExactArgs(1),
		}, year, func(options security.IssueOptions, users []string) (security.KeyPair, error) {
			options.Output = security.GetClientFiles(app.certsDirectory, users[0])
			_, err := security.CreateClientCertificate(options, users[0])
			return options.Output, err
		}),
		&cobra.Command{
			Use: "list", Short: "List the certificates, with their expiry times", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error {
				paths, _ := filepath.Glob(filepath.Join(app.certsDirectory, "*.crt")) // A bad pattern matches nothing.
				if app.certsDirectory == "" || len(paths) == 0 {
					return newInputError("--certs-dir is %q, expected a directory with .crt files", app.certsDirectory)
				}
				return app.printCertificates(paths...)
			},
		})
	return command
}

func newIssueCommand(app *app, command *cobra.Command, defaultLifetime time.Duration,
	issue func(options security.IssueOptions, arguments []string) (security.KeyPair, error),
) *cobra.Command {
	options := security.IssueOptions{Lifetime: defaultLifetime}
	var authorityKeyPath string
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if app.certsDirectory == "" {
			return newInputError("--certs-dir is required")
		}
		if options.Lifetime <= 0 {
			return newInputError("--lifetime is %s, expected a positive duration", options.Lifetime)
		}
		options.Authority = security.GetAuthorityFiles(app.certsDirectory)
		if authorityKeyPath != "" {
			options.Authority.KeyPath = authorityKeyPath
		}
		output, err := issue(options, arguments)
		if errors.Is(err, fs.ErrExist) {
			return newInputError("%w; pass --overwrite to replace it", err)
		} else if err != nil {
			return newInputError("%w", err)
		}
		return app.printCertificates(output.CertificatePath)
	}
	command.Flags().Var((*durationFlag)(&options.Lifetime), "lifetime", "how long the certificate is valid")
	command.Flags().StringVar(&authorityKeyPath, "ca-key", "", "the `file` of the authority's private key (default: ca.key in --certs-dir)")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace existing files")
	return command
}

type certificateSummary struct {
	Path       string    `json:"path"`
	CommonName string    `json:"common_name"`
	Hosts      []string  `json:"hosts"`
	Expires    time.Time `json:"expires"`
}

func summarizeCertificate(path string, certificate *x509.Certificate) certificateSummary {
	hosts := append([]string{}, certificate.DNSNames...)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return certificateSummary{path, certificate.Subject.CommonName, hosts, certificate.NotAfter}
}

func (app *app) printCertificates(paths ...string) error {
	var summaries []certificateSummary
	for _, path := range paths {
		certificates, err := security.ReadCertificates(path)
		if err != nil {
			return newInputError("%w", err)
		}
		for _, certificate := range certificates {
			summaries = append(summaries, summarizeCertificate(path, certificate))
		}
	}
	return app.printResult(map[string]any{"certificates": summaries}, func(writer io.Writer) {
		printRow(writer, "FILE", "NAME", "EXPIRES", "HOSTS")
		for _, summary := range summaries {
			printRow(writer, summary.Path, summary.CommonName, summary.Expires.Format(time.RFC3339), strings.Join(summary.Hosts, ","))
		}
	})
}
