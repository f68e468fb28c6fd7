package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

// limitOptions holds the flags of `cutover certs` that limit a client.
type limitOptions struct {
	permissions access.Permissions
	isUnlimited bool
}

func (o *limitOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	addPrefixFlag := func(name, usage string, prefixes *[]string) {
		flags.Func(name, usage, func(prefix string) error {
			if prefix == "" {
				return errors.New("the prefix is empty; for every key, use --read-all or --unlimited")
			}
			*prefixes = append(*prefixes, prefix)
			return nil
		})
	}
	addPrefixFlag("read", "let a limited client read and watch the keys with this `prefix`; repeatable",
		&o.permissions.ReadPrefixes)
	addPrefixFlag("write", "let a limited client read, watch and write the keys with this `prefix`; repeatable",
		&o.permissions.WritePrefixes)
	flags.BoolVar(&o.permissions.CanReadAll, "read-all", false, "let a limited client read and watch every key")
	flags.BoolVar(&o.isUnlimited, "unlimited", false, "give a revoked client a new key without its former limits")
	for _, name := range []string{"read", "write", "read-all"} {
		command.MarkFlagsMutuallyExclusive("unlimited", name)
	}
}

func (o *limitOptions) applyToRequests(requests []certs.Request) error {
	limits, err := o.permissions.Encode()
	if err != nil || limits == "" && !o.isUnlimited {
		return err
	}
	for index := range requests {
		request := &requests[index]
		if request.Identity.Role != security.RoleClient || request.Identity.Limits != "" {
			return fmt.Errorf("cannot set the limits of %s; expected only arguments such as client/SITE/NAME",
				request.Identity)
		}
		request.Identity.Limits, request.RemovesLimits = limits, o.isUnlimited
	}
	return nil
}

// describeIdentityDirectory returns directory, and after a tab the limits of its certificate, if any.
func describeIdentityDirectory(directory string) (string, error) {
	identity, err := certs.ReadIssuedIdentity(directory)
	if identity.Limits != "" {
		directory += "\t" + identity.Limits.String()
	}
	return directory, err
}
