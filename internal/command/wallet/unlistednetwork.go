package wallet

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CheckUnlistedNetworks fails if an abandoned default record, or an index entry of the named record, has the requested
// payment on a network that the genesis does not list. That may be the successor of an outdated genesis, so a command
// that has no answer from its own network must not report the payment as not paid.
func (s *Store) CheckUnlistedNetworks() error {
	for _, replica := range s.index.Replicas {
		for _, path := range s.listCandidateRecords(replica) {
			payment, err := readRecord(path)
			if err != nil {
				return err
			}
			if payment != nil && s.request.matchesOrder(payment.transfer) && !slices.Contains(s.request.Networks, payment.transfer.Network) {
				return fmt.Errorf("%s holds an equal payment on network %s, which the genesis does not list\n"+
					"If the network has moved, install its new genesis", path, payment.transfer.Network)
			}
		}
	}
	return nil
}

// listCandidateRecords returns the entries of the named record in replica, and its abandoned default records, of any network.
func (s *Store) listCandidateRecords(replica Replica) (paths []string) {
	if s.path != "" {
		directory, prefix := filepath.Split(replica.GetEntryPath("payments", s.path))
		names, _ := fs.Glob(os.DirFS(directory), prefix+"-*.json") // The pattern is valid.
		for _, name := range names {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	if !s.request.IsNew {
		paths = append(paths, listAbandonedRecords(replica)...)
	}
	return paths
}

// listAbandonedRecords returns the default records in replica that are abandoned or unreadable.
func listAbandonedRecords(replica Replica) (paths []string) {
	markerNames, _ := fs.Glob(os.DirFS(replica.paymentDirectory), recordPrefix+"*"+markerSuffix) // The pattern is valid.
	for _, name := range markerNames {
		path := filepath.Join(replica.paymentDirectory, strings.TrimSuffix(name, markerSuffix))
		if isAbandoned, err := checkAbandoned(path); isAbandoned || err != nil {
			paths = append(paths, path)
		}
	}
	return paths
}
