package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/localpath"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/spf13/cobra"
)

const defaultRouterURL = "http://127.0.0.1:7100"

// connectionFlags are the flags of every command that calls a router.
// The environment is read after parsing, so that --help never prints a token.
type connectionFlags struct {
	urls   []string
	token  string
	caFile string
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection, flags := &connectionFlags{}, command.PersistentFlags()
	flags.StringSliceVar(&connection.urls, "url", nil, "router `URL`; separate several with commas (default $FEEDDB_URL, or "+defaultRouterURL+")")
	flags.StringVar(&connection.token, "token", "", "bearer token (default $FEEDDB_TOKEN, which other users cannot see in the process list)")
	flags.StringVar(&connection.caFile, "ca-file", "", "PEM `file` of the cluster's certificate authority (default $FEEDDB_CA_FILE)")
	return connection
}

// loadOptions resolves the flags and the environment. Commands report degraded answers themselves.
func (c *connectionFlags) loadOptions() (client.Options, error) {
	options := client.Options{URLs: c.urls, Token: strings.TrimSpace(cmp.Or(c.token, os.Getenv("FEEDDB_TOKEN"))), AllowDegraded: true}
	if c.urls != nil && len(c.urls) == 0 { // An unset shell variable must not select the default cluster.
		return options, errors.New("--url is empty; expected http://HOST:PORT or https://HOST:PORT")
	}
	if len(options.URLs) == 0 {
		options.URLs = splitList(cmp.Or(os.Getenv("FEEDDB_URL"), defaultRouterURL))
	}
	caFile := cmp.Or(c.caFile, os.Getenv("FEEDDB_CA_FILE"))
	if caFile == "" {
		return options, nil
	}
	if err := localpath.Check(caFile); err != nil {
		return options, fmt.Errorf("FEEDDB_CA_FILE: %w", err)
	}
	authorities, err := security.LoadAuthorities(caFile)
	if err != nil {
		return options, fmt.Errorf("--ca-file: %w", err)
	}
	options.TLS = &tls.Config{RootCAs: authorities}
	return options, nil
}

func (c *connectionFlags) newClient() (*client.Client, error) {
	options, err := c.loadOptions()
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// withClient adapts a function that needs a client to cobra's RunE.
func (c *connectionFlags) withClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := c.newClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command, cluster, arguments)
	}
}

// addConnectionHint names the flag that resolves a failure to call a router.
func addConnectionHint(err error) error {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	switch {
	case isUntrusted:
		return fmt.Errorf("%w (set --ca-file or FEEDDB_CA_FILE to the cluster's ca.pem)", err)
	case client.GetCode(err) == api.CodeUnauthorized:
		return fmt.Errorf("%w (set --token or FEEDDB_TOKEN to the content of a token file)", err)
	default:
		return err
	}
}

// splitList splits text at commas and trims each element.
func splitList(text string) []string {
	elements := strings.Split(text, ",")
	for index := range elements {
		elements[index] = strings.TrimSpace(elements[index])
	}
	return elements
}
